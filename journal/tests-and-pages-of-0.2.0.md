# Five fixes with no test, and pages that disagreed

The review of 0.2.0 left two lists that were not bugs with a script.

## The fixes

Each new test was run with its fix taken out again, and failed.

| Fix | Test | What it took |
|---|---|---|
| 1a008d1, a view's call that ended at its first poll | "a commit fails behind a refusal that its caller has not heard" in `call-rules.txt` | Nothing new. The fix was a `yield_now` that hid [a larger bug](bugs/view-call-order.md), and went with it |
| ecdc890, an idle journal's sync on a failed disk | `a_journal_with_nothing_to_sync_…` in the disk crate | Two journals on one simulated disk |
| 5c71552, a deserted fork's lease | `a_fork_whose_stream_breaks_under_a_running_request_…` in the server's `resume.rs` | A request that runs for over 10 s on any machine. Hashing would be too quick on one and starve the other tests on another, so it waits three times for a stopped holder |
| 5c71552, the tip watch that lost its race | "a watch that a silent server opens too late…" in TypeScript's `failover.test.ts` | No metric counts calls, so the server allows only one, which a forgotten watch keeps |
| e1580ca, two laggards that waited for each other | `a_server_that_is_behind_waits_only_…` in the replica's `layers.rs` | A unit test only. A cluster of five with one late and one slow voter caught up in 1.2 s with the fix and without it |
| f33ceb5, blocks that wait for a successor | `new_blocks_wait_while_a_named_successor_catches_up` in `handover.rs` | A successor with a slow store is not enough, since fitness goes by the log. Its backlog must be full, so that its log lags too |

## The pages

| Where they disagreed | Which was right |
|---|---|
| Whether every code but `outcome_unknown` means that nothing changed | Both: a refusal speaks for its own call, and not for an earlier sending of the attempt. The `.proto` now says so |
| Whether a script's fork outlives a write that fails for a fault | It must not, or later lines would run behind a missing write. The write answers `fork_not_found` |
| A script's commit behind a refused line | It runs, as the conformance cases of 0.1.0 require: a script's lines act as if each answer had been read. A generated client with `acked` 0 [was a bug](bugs/acked-zero-commits-behind-refusal.md) |
| Whether bad input can end a fork | A bad op cannot. A request that cannot be read must, for the same reason as above |
| `overloaded` with no fault | The limits are meant. The guarantee left them out |
| Whether a damaged server heals with no operator | It must. The checker emptied any damaged server that asked for it, and called that a cure. It now takes such an exit for a crash. Only a lone archive is still emptied |
| What a copy deletes first on a short disk | format.md was right, and the changelog and the guarantee said less than the truth. The code stays: the other choice is a server that cannot rejoin. [An archive saves its window first](bugs/archive-drops-its-own-window.md) |
| Events from block 0, and the window that a resume covers | api.md and protocol.md. The `.proto` was behind |
| Clients of 0.1.0 | [Their exemptions were bugs](bugs/no-user-agent-misread.md), and are gone |
| A view against a plain fork | A view does not wait for writes, so it cannot give a refusal to the write's own call. The guarantee now points to that |
| `found` run again | operations.md. `deploy/load-test` no longer does it, and replication.md named the wrong command |
| A restart after a renewal | None is needed. The alert was behind |
| Aztec's window | 512 by default; 2,048 is advised for the socket, since Aztec 6 keeps more |
| A dropped and replaced block on the adapter and on the socket | They do differ, and each page says what its connector does |
| Whether an Aztec node runs unchanged | Not shown: no whole node has run. The page now says only that it needs no change |

## Was a promise reworded to match a bug?

A model compared `guarantees.md`, `limits.md`, `protocol.md` and `invariants.md` with those of 0.2.0. An exception stayed only if a page of 0.2.0 gave it as design, or as the stated cost of a fix.

| Narrowing | Verdict |
|---|---|
| A lagging server of a spread base sends on any read that takes 250 ms | **A bug.** 0.2.0 excepted only a read without a live holder. [Fixed](bugs/cut-off-server-keeps-reads.md) |
| A new assumption, that a voters file does not go back in time | **Taken out of the guarantees.** 0.2.0 let the minority's disks do anything. It is a [known issue](bugs/lone-voters-old-disk.md), with a test that is expected to fail |
| A request of 64 kB can end its fork below 12 kB/s | Kept. 0.2.0's protocol.md assumed 128 kB/s. At 4 and 8 kB/s its TypeScript client gave no answer in 100 s, where this one gives the reason after 33 s. At 12 kB/s both deliver, equally fast |
| A view's refused write fails later calls | Kept: executor.md |
| A script's commit runs behind a refused line, and a fault ends its fork | Kept: scripts.md for the first, and the guarantee that nothing runs behind a failed write for the second |
| A lone copy needs a backup, and an overruled server must be emptied | Kept: operations.md, replication.md |
| `overloaded` with no fault | Kept: limits.md |
| A short disk loses its chain, layers and index before a copy | Kept: format.md |
| An unreadable request ends its fork | Kept: protocol.md |
| A restart of all voters waits for all | Kept: replication.md |
| Pins keep at most 16,384 layers, and an identity has 8 changes to the chain under way | New limits, and kept as costs of fixes. Neither had a bound before |
| Clients of 0.1.0 lose their exemptions | Kept as [the cost of a fix](bugs/no-user-agent-misread.md) for wrong answers. The changelog gives the step |

Every test that `guarantees.md` names exists. Whether each fits its promise was judged by the tests' names, and by reading where those left doubt.
No test tried that `finalize` and `admin history` ask first, and `cli::one_off` now does.

## The planted bugs

All 14 of `crates/chaos/planted` were run, on a machine at a load of about 100. Twelve were caught at once.

| Missed | Why | Now |
|---|---|---|
| `parent-by-roots` | It needs a twin to win just before its rival's child, which 30 s among kills seldom give | Caught in a run of 120 s |
| `old-catch-up` | The fault stalled the leader's log to leave a change on a minority, and since 0.3.0 a leader logs no change behind a stall. So the fault had stopped reaching that state, with or without the patch | The patch takes that check out too. The fault sometimes slows the links in place of the stall, so that the real servers can meet the state; how often they do was not counted |

Even then `old-catch-up` was missed once on the busy machine, where newcomers did not catch up before the partition. On a quiet one, `chaos` with its options and the seeds 11, 12 and 13 caught it three times of three, and found nothing in the real servers.
A first try with 40 ms of latency never hit the moment.

Both of `clients/aztec-socket/planted` were caught.

## The soak

15,000 blocks on be3e6c9 broke no promise in 11.6 million answers, but **the soak failed** its check that the layers are flat: 43, 83, 58 and 97 MiB by quarter. The machine's load swung between 50 and 130 meanwhile. Abandoned forks pin layers for a time and not for a count of blocks, which may explain that.
Resident memory was 1,832, 2,101, 2,116 and 2,197 MiB over the three servers, which passes, and is twice the figure of 0.2.0 on 16 cores. No run was under a cgroup's limit.

Three short soaks of 2,500 blocks each then compared 0.2.0 with 5248177 on an idle machine of 32 cores. Both used about 1.9 GB, so the fixes did not double it. The newer had 5 to 6% more layers and log, and took 6% longer.
All six failed, five because the heap was still warming up, and one of 0.2.0 for a needless error. So whether the layers stay flat is not settled.

Two more runs of 15,000 blocks on 8ae18b8, at loads of 50 to 300, broke no promise. The first passed, with 53, 69, 99 and 72 MiB of layers. The second had 47, 76, 106 and 92, which fails.
It also counted the blocks since the load's oldest pin: 1,034, 1,078 and 1,057 in the last three quarters. So the guess about abandoned forks was wrong, and a check of the layers for each of those blocks failed too, and was dropped.
In one look at the first run, the layers went back about 1,000 blocks, as they should. The bytes for each pinned block rise and fall again, and are highest when the log grows slowest. That suggests that smaller forks win more races on a busy machine,
and no leak, but the blocks' sizes were not measured. The check is unchanged.
