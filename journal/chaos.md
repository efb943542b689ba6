# Checking the guarantees from outside

**Problem.** The store, the replica and the server each have tests by their own author, with that author's picture of the others. The guarantees are
about what a client sees, so they need a check that knows only the public client.

## Choices

| Question | Chosen | Why |
|---|---|---|
| How to check linearizability | Rebuild the one possible order, then give each read the earliest state that fits | Commits are ordered by their numbers, and a block can be the `from` of only one rewind, so nothing has to be searched. Two histories of 18 MB check in 1.8 s. A general search was not built |
| How to tie a block to its fork | The attempt's label is the block's metadata | A block whose commit was answered "no", or never, still names its fork |
| How to start on a seeded or used cluster | Record every leaf of a final block, and hash them in the checker | The checker needs no knowledge of how a seed is made. It limits the state to 2 million leaves |
| How to partition on one machine | A proxy for each caller and server, through the `dial` and `via` settings | It needs no privileges, and can stall one direction |
| How to plant bugs | Patches, applied to a scratch copy | A cargo feature would be in any `--all-features` build. The cost: one patch stopped compiling within an hour |

A seed fixes the data and the schedule of faults, not the interleaving of processes. Replaying exactly would need the servers to run on a simulated runtime.

## What it found

| Seed | Symptom | Cause | Fix |
|---|---|---|---|
| 2 and 3 | A write was answered `fork_not_found`, and the block that the next commit made held it | The write's reply was lost, the pipelined commit won, and the fork was gone before the client could resume. Both clients had it | A commit waits for the answers before it (2dcf0c3) |
| 2, 3 and 4 | A voter that was added to a local cluster never came up | It inherited its neighbour's monitor port | 0a8d519 |
| 21, five voters | Two voters never caught up after a partition of 12 s | The log had left both behind. Each took the other's empty feed as the answer, so neither began a state copy. It needs two such voters at once, which three voters never have | Ask every peer (88b1e75). The new test failed before it and passes after |

The last one came only after more than a dozen runs had found nothing of the kind: a hand-over that waited for a cut-off server happened to stretch a one-way partition.

## Wrong guesses

- **That repair is instant.** The test of a flipped layer failed now and then with the flip still on disk. Every peer had folded that layer, and the server copies
  the state only after trying them for 15 s. The tests now wait until a snapshot of the disk verifies, and one forces that case.
- **That all of a joining server's traffic is its copy.** The test counted bytes at the proxies, and failed on a busy machine. In one run they carried 18.4 MB, of which
  the copy was 13.1 MB for a state of 12.5 MB; the rest is put down to new blocks. Under load it now reads the server's own count of copied bytes.
- **That default caches fill early in the soak.** See below.

## The soak

Three voters on one busy 32-core machine. Each figure is the sum over the servers, as the mean of each quarter of 5,000 blocks.

| Run | Heap, MiB | Garbage on disk, MiB | Live forks | Verdict |
|---|---|---|---|---|
| Default caches, pins ended after 20 s (0a8d519, release) | 529, 648, 721, 757 | 31, 37, 33, 47 | 894, 1,077, 1,102, 1,064 | Failed |
| Caches of 3 MiB and 2 MiB of recent entries, pins of 8 MiB (b04ff4c's change, dev profile) | 365, 418, 436, 453 | 31, 43, 43, 43 | 905, 1,113, 1,121, 1,120 | Passed |

The limit of 15% from the second quarter to the last was set before the first run and not changed. The settings were: with blocks this small, caches of 32 to 512 MiB
are still filling at the end, and a bound on pins in seconds makes the garbage follow the machine's speed. One of those caches had no setting, and now follows `log_keep_bytes`.

The heap still grew by about 5 KiB a block on each server, and the review below accounted for only part of that.

### Back on default settings

| What grew with a server's age | Now |
|---|---|
| Headers and verdicts | [On disk](chain-archive.md) |
| The write cache, up to 256 MiB | Forgets after 30 s |
| Entries kept for followers, up to 32 MiB | At most 256 |
| The log's last two segments, and a slot as large as an entry for each older one | Segments end at 512 entries, and the slots are small |
| The hash cache | Unchanged, since that is its job. It is reported and plotted |

The test changed in two ways. The log is no longer counted as garbage, since by default it may grow to 512 MiB. And held forks close 1,000 blocks after their base (1,500 in the
first row), in place of a small pin budget: the default deadline of 10 minutes outlasts the run.

| Run (release, five cores) | Resident MiB by quarter, without the hash cache | Layers, MiB | Growth at the end, a block and server |
|---|---|---|---|
| 5,000 blocks | 571, 713, 743, 747 | 34, 86, 92, 96 | 1.1 KiB |
| 15,000 blocks, partly beside the fault tests | 658, 739, 776, 818 | 65, 69, 77, 98 | 3.8 KiB |
| 10,000 blocks, no huge pages, freed memory returned at once, partly beside other tests | 351, 407, 417, 424 | 57, 87, 75, 94 | 0.9 KiB |

The second run breaks the limit on layers. Its speed changed on the way, and an abandoned fork's lease is 60 s, which at full speed is 1,500 blocks; held forks were made to last as long, for a while.
 The third suggests that most of what is left is the allocator keeping freed memory. **No run has shown resident memory to stop growing altogether**, and
none used full-size blocks. A wrong guess: the five threads that each commit starts. In a small program, 75,000 such threads added 2 MiB after the first 12,500.

A review called the move from 1,000 to 1,500 a loosening, since it followed a failure. It was undone, and the 15,000 blocks were run again on 16 cores of their own, with
compilers on the others: 762, 863, 896 and 914 MiB without the hash cache, 68, 93, 95 and 98 MiB of layers, and 1.6 KiB a block at the end. That passes. The layers still depend
on the machine's speed, through the lease. The review's other two points stand: the log is not counted, and held forks close.

### With a bound on the layers

The soak now counts the layers beyond those that the load can pin. It ran once to its end on 8656fe47, with its usual settings and no LTO. Its 15,000 blocks took 51 minutes, and the checker 10 more and 15 GB.
Compilers and tests shared the 32 cores, at a load of 70 to 450 and 207 on average. **It failed two of its checks.**

| Check | Result |
|---|---|
| Right answers | Passed, in 17.4 million |
| Live forks | Passed, with 1,431 |
| Layers | Passed, with 226 fewer than the load can pin. They took 58, 52, 68 and 55 MiB by quarter |
| No needless errors | **Failed** for 177 of 7.1 million calls. The three that it printed are `fork_proposal`s that got `unavailable`, since not every server had told the leader of its proposals in time. Fault tests failed in the same way at a load of 300 |
| Flat memory | **Failed:** 2,443, 2,675, 3,200 and 3,322 MiB by quarter, or 24% from the second to the last |

The memory rose in steps. Each server stayed near 880 MiB from block 1,000 to 7,000, rose to 1,080 by block 9,000, stayed there until 13,000, and ended at 1,160. Both rises came at about times when the load passed 300, though an earlier such time caused none.
That looks more like memory which is kept after a backlog than like a leak for each block, but it was not traced. Neither failure was fixed, and the soak needs a run on a quiet machine.
A later run passed, and [a heap profile](bugs/soak-memory-grows.md) shows the memory levelling off.

## Review of the tests that were changed after they failed

By someone who wrote neither the tests nor the changes. No restored check failed.

| Change | Was the old test wrong? | As strict? |
|---|---|---|
| Joining (cf9d8ca) | Yes. The proxies carry 1.09 copies on an idle cluster, and 1.40 under load | No: it trusted the server. The old bound at the proxies is back, on an idle cluster (01b2d6a) |
| Flipped bits (9d5738f) | Yes. Repair is not instant | No: the audit ran only after the repair, and a stopped server's layers lost their case. Both are back (01b2d6a) |
| Spread base (c2e999e) | Yes. A server that is passed over cannot hash its next block | No: two tests stopped hashing on every server. They now pull only after `block_pruned` (01b2d6a), and pass with the process frozen for 1.3 s at a time |
| Three races (af54279) | No, and the product was changed | Yes. But the wait for a layer rose from 0.6 to 1.5 s without proof that it was a cause |
| The stop signal (663bab7) | Yes. It assumed that a signal acts at once | Yes |
| The soak (b04ff4c) | Probably: a cache that is filling looks like a leak | No. The limit is the same, but default settings failed and have not been run since |

The soak was then run three more times at 11c1816 (dev profile, busy machine), once with a temporary allocator that kept a backtrace for every 64 KiB allocated. Sums over the servers:

| Run | MiB by quarter | Growth from the second quarter, a block and server |
|---|---|---|
| Resident, freed memory kept for 30 s (the default) | 451, 562, 584, 597 | 4.8 KiB |
| Resident, freed memory returned at once | 296, 349, 365, 384 | 4.7 KiB |
| Live allocations | about 97 in the second, 108 in the last | about 1.3 KiB |

Only headers and verdicts grow steadily, by 0.6 KiB a block, and they are kept on purpose. The rest of the live growth is mostly the forks' own data, which moves up and down by as much.
So no leak was found, but about three quarters of the resident growth is outside live allocations, and the purge delay is not its cause. Fragmentation is a guess, and nobody has seen it level off.
Keeping freed memory also raises the level that the 15% is taken from: the soak would now let a leak of about 11 KiB a block pass.

## The largest block

The test of large appends used 6 MB and a fast disk. With 128 MiB on slow links and disks, the term rose by two. An entry was encoded, framed and decoded in one piece on
the two threads that send heartbeats. Large copies now hand their thread's tasks away, and a call goes out in pieces. With that, a timer on those threads was never 150 ms late,
even at a load average of 300. The delay before the change was not measured.

## Tests that depended on the machine's speed

| Symptom | Cause | Change |
|---|---|---|
| `power_cuts` ended without a rewind | Slots overlapped on a busy machine, so the tip had always moved | After eight lost reorgs the load holds its slots back, and each round now waits for a rewind |
| The planted early acknowledgement showed as `recovery` | A debug assertion in Raft stopped the server first | The planted build turns those off, as a release build does |

## On separate machines

Commit 88b1e75. Five voters on five virtual machines of one core each (AMD EPYC, about 3 ms round trip), a window of 8 and 20,000 seeded leaves. Two recording processes
ran for 780 s on a sixth machine, each with a slot every 250 ms. They shared a clock, so merging by loose clocks was tested only on made-up histories.

| Fault | Count |
|---|---|
| Power loss on one server, which drops its unsynced writes | 69 |
| Power loss on all five at once | 24 |
| Two servers cut off from three, some one-way, for 1.6 to 4 s | 54 |
| One disk or all five capped at 20 to 40 operations a second | 37 |
| A paused server | 16 |
| 20% packet loss and 80 ms of delay | 10 |
| A machine destroyed with its disk, and replaced by an empty one | 1 |
| All | 211 |

The faults came one after another, about a second apart. The history has 422,783 calls, 3,091 blocks, 264 rewinds and 41,069 forks; 187 calls ended in `outcome_unknown`. The checker
compared 2,897,957 answers and found **no violation**. The new machine copied the state once, and afterwards `forkwood verify` passed on all five disks.

### With followers and a spread base

Twelve virtual machines of one core each (AMD Zen 5, about 2 ms round trip). Ten ran three voters, six more holders (three copies of twelve parts) and four followers without parts,
on 120,000 seeded leaves with a window of 8. Two recorded for 345 s, each by its own clock. The plan had nine power losses (three on all servers, some on capped disks), five partitions,
three pauses, two spells of slow disks, one of packet loss, and a holder that was destroyed and replaced.

| Commit | Calls | Blocks | Answers compared | Violations |
|---|---|---|---|---|
| 31cc490 | 234,162 | 1,642 | 8,990,309 | None |
| a5e5b0d, with blocks of 400 transactions too | 302,573 | 1,899 | 13,117,948 | `recovery`, three times: no machine could be had to replace the destroyed holder. The later faults came after the load |
| b9195a3, the same again | 240,668 | 1,091 | 12,220,189 | None |
| b9195a3, with whole keys, and leases and pins of 4 s | 278,047 | 1,593 | 13,327,927 | None |

In the last two runs, two holders of one copy shared a machine, which lost power and had both their disks wiped in place of being destroyed.
In the last, three holders were passed over, logged an error, and copied the state within two seconds. `forkwood verify` passed on every disk that was left.
In the first run the longest gap between commits was 14.4 s, after all servers lost power on capped disks.

### With copies of all keys

Nine virtual machines of two cores (AMD EPYC) in three zones: three voters, three more holders, and three followers with all keys, on 120,000 seeded leaves. Two more recorded,
one with blocks of 12 transactions and one with 100. Each run also had a voter's machine replaced by an empty one. `forkwood verify` passed on every disk.

| Commit | Window, leases | Seconds | Power losses (on all) | Partitions, pauses, wiped followers | Blocks | Answers compared | Violations |
|---|---|---|---|---|---|---|---|
| 0fa60dd | 8, 4 s | 335 | 7 (3) | 5, 3, 3 | 1,731 | 8,761,019 | None |
| c79bc7b | 48, default | 255 | 5 (2) | 4, 2, 2 | 1,321 | 7,638,617 | **`blocks_never_change`, once** |
| b031cd1 | 48, default | 265 | 7 (4) | 4, 2, 2 | 1,328 | 7,873,424 | None |

**The wrong answer** was a low leaf at a dropped block, a second after a restart. A dropped block can stay readable longer than its dropped ancestors. A start gets their headers back from
the archive, but it stopped at the first one that it had already. The block then seemed to have no older ancestors: their keys were left out, and their layers deleted.
Canonical blocks were not affected. In the same minutes a local fault test left two disks that failed `verify` in that way, which is how the cause was found. Both verify with
the fix (b031cd1), and `store::model::limits` has the case. The bug was older than the key copies. It needs a restart just as a branch of three or more blocks expires, which is why a clean
repeat proves less than that test.

## A review of the code that only its authors had read

| Found | Fix |
|---|---|
| A voter that was still opening its log told followers that they were too far behind, and a state copy deleted a holder's parts. So every copy of a part could be deleted, and the test lost all three | Only a purged log says so, and a copy keeps the parts (9cf00d1) |
| After the rewind of a far larger block, a shortcut led to stale records of the base: a wrong answer | b1ccf97 |
| A server that the holders had passed over answered `block_pruned` on forks, and one of its pins could fail all its remote reads until the deadline | The pin ends at once (db46aa5) |
| An empty `data_dir` overflowed the stack | 22547e8 |

**The faults had met few folds of a spread base.** One run ended with 446 layers under a window of 3, none folded since block 44. Folding was not stuck: restarted, the servers were down to two layers after 35 s.
A held fork pins every holder, and a holder that starts waits half a lease for each server that it has not heard from, a removed founder included. The faults came faster than that.
With leases and pins of 4 s, the same seed folds all along.

## The last local check

Runs of 100 s with fresh seeds, on the code of 4635bdd.

| Cluster | Faults | Blocks | Answers compared | Violations |
|---|---|---|---|---|
| Three voters | 51 | 727 | 397,570 | None |
| With two followers (b79c222) | 45 | 840 | 660,957 | None |
| Spread, whole keys, a follower, a window of 3 | 39 | 657 | 758,892 | None |
| Spread, whole keys, blocks of 700 transactions | 28 | 76 | 1,459,267 | None |

All five planted bugs were caught. One earlier run failed `recovery` before any fault, at a load average of about 300; its seed passed once that load was gone.

## A review of key copies, hollow layers and sending on

Reading found no wrong answer in them. Eight local runs of 41d5842 with fresh seeds, seven with `--all-keys`, had 387 faults and 14 million answers, and no violation.
No older test had been loosened. Eight bugs were then planted, one at a time, to try the store's tests.

| Found | Change |
|---|---|
| A client whose certificate stopped working while its commit or rewind was in doubt reported `permission_denied`, which says that nothing happened | Both clients say `outcome_unknown` (0fa60dd) |
| No test had a key copy that was ahead of its server, passed over, or torn | `store::faults::spread::key_copies` |
| The first such test missed an index that was never synced, since the layers still had the keys | It now folds those layers away first |
| The hollow tests did not assert that a filled layer is durable, and missed hollow layers that the copy itself permits its peers to prune | Both are asserted, and all eight bugs are caught |

Two things were seen and left. A server that must copy the state waited up to 6 s for its old store to be let go. And if both followers that a holder asks for a layer are
dead, it asks the voters only briefly and may hash the block again, though the block's origin has the layer.

## A slow server named no leader

`faults::large_blocks` failed once, in a run beside a compiler: a voter that had the last block reported no leader, though the term had not moved and no log showed an election.
The voters had each waited 8.5 s for a layer, and `status` hid the leader from any server that had been applying one entry for 1.5 s. The test saw it only when its sample fell just as
the block arrived. A leader that was slow in that way would also have shown `is_leader` as 0. `status` now names the leader for as long as the server hears it. The test now checks every
sample, and fails at once without the fix.

## Closing the checker's blind spots

**Problem.** A review made `chaos` pass with three servers aborted, with every read answered `corrupt`, and with a history in which nothing happened. Its blocks of 12
transactions never merged two levels of a key index. And it knew only flipped bits, which checksums catch, while stale content with sound checksums was committed to the chain.

| Question | Chosen | Why, and what else was considered |
|---|---|---|
| Where a call ends | In the `Drop` of one guard, which `bench` uses too | A call site cannot forget a failure or a cancellation, since it does not record either |
| When an error is excused | Between a fault's start and 2 s after all servers have caught up; `corrupt` only on the damaged server | A rule for each kind of fault would be stricter, but a partition of one server can cost any other an election. Reasoned, not tried |
| Who notes a fault | The proxies and the process wrapper themselves | The hand-written tests make their own faults, and got the new rules unchanged. Four needed a note for their simulated disks |
| A busy test machine | A stall of 300 ms in a timer or an fsync is noted as a fault | Clients give a server up after 900 ms, so a stall really is one |
| Views and replayable forks | Recorded as the plain operations that they stand for | The model needed no new rule but "a rebuild reopens the fork" |
| Damage | The harness's own, beside the simulated disk's | It draws the kind of file first, and puts back whole directories. Like the reference trees, it is written twice on purpose |

The first long runs with 1,000 transactions a block failed their own demand for a merge of the key index: a holder needs 32,000 keys of one tree for that, and got fewer.
Such a run now begins with 30,000 nullifiers for each holder.

Calm calls are few under dense faults: 2 to 4% of those in two runs of 60 s, and 21% on separate machines. So a run with `--faults` and no kinds is worth having too.

### Making 1,000 trials cheap

| Form | CPU a trial | Note |
|---|---|---|
| A new cluster for each | 7 to 17 s | Release build, on a machine at a load of 40 to 100. Page zeroing and creating files led the profile |
| 25 trials on one cluster, with the scrub's old pause of 30 s | 2.6 s | Debug build, whole base. Damage that no read met took 30 s to heal |
| The same, with a scrub every second that also hashes | 6.3 s | Debug build, both layouts. The scrub was 44% of it |
| The same, with a scrub every 4 s, 12 clusters on 8 contended cores | 6.2 s | Release build, 1,000 trials. The scrub was a third |
| One cluster a core, on 14 cores, after the scrub's hashing was halved | 3.7 s | Release build, 1,000 trials in 7 minutes |

The aim was a few minutes on a few cores, and this misses it. A cluster's scrubs and heartbeats cost by the second, so a busy machine makes each trial dearer. At a load of 490 the trials only timed out.
Giving the fast scrub to two servers of each cluster, and harming only those, should save a quarter; it was not built.

A trial in one process on the simulated disk would be far cheaper, and `store::faults::stale` does that. It cannot show that a server starts, asks its peers and heals, which is where half of 0.1.0's failures were.

### What the trials find in 0.1.0

The harness was built against 48c088a, with only the five kinds of damage that keep checksums sound. The run was stopped after 15 minutes, when 84 of its 100 trials had been judged:
**43 failed.** 21 served a wrong answer, and 22 never healed, most of them exiting at every start. In 10 of the failed clusters a block did not hold its fork's state.

With only the page check planted wrong, the trials got wrong reads, and in the three failed clusters that were looked at no wrong block: two of them counted a failed proof.

### Cutting a change of voters short

The old rule loses a block only if the new voters are in a minority's log and in no other. A partition at a random moment would have to fall between two messages. So the fault first makes the
leader's links swallow large messages, as a path that drops large packets does. The log stalls behind one large commit, while heartbeats and the leader's questions pass, and the change is appended behind it.

**The first form passed on 48c088a.** It stalled the log before the command, so the entry that makes the newcomer a learner never committed, and the change itself was never appended. Now the newcomer is kept from copying
the state until that entry is in. The planted old rule was then caught in the first round, on an addition.

### What it found in the new code

| Symptom | Where |
|---|---|
| An executor's view said `block_pruned` once its base had left the window, with no fault and its fork alive | The first run of 10 s with views |
| A replayable fork that could not be rebuilt said `block_pruned`, for a commit too | Separate machines |
| A commit on a removed voter that still ran stayed `outcome_unknown` | The rehearsal for those. It did not recur once clients asked other servers for a verdict |
| A zeroed manifest under a running server was never noticed | The ninth trial |
| Nor was a lost write to a key index's manifest, until the next fold | Trial 651 of the first 1,000, and no other |
| After one failed state copy, a server reopened its damaged store and tried no other for 40 s | Trial 225, on a starved machine. The fix was not tried against a failing donor |

Two wrong guesses were the checker's own. A rewind to the tip itself is an event. And a voter that waits for another says that the other "can be started on an empty directory", which a first rule took for a server naming its own cure.

One older reproduction of a stale key index went on passing after the index had moved, because its pattern matched no file. A trial fails if it finds nothing to damage.

## The check of version 0.2.0

All on 7fc6e3b.

| Check | Result |
|---|---|
| 1,000 trials of bad disks: 507 on voters, 271 on followers, 222 on holders; half on a spread base | 60 million answers, no violation. No server needed an operator |
| Seeds 30 to 39, 60 s each, with drawn layouts | 155 faults, 14.7 million answers, no violation |
| The eight planted bugs | Each caught, under the promise that it breaks |
| 45 reproductions of 0.1.0's faults | All pass. Seven cases were ported: six because format 2 moved what they damage, one because clients now wait for a frozen server |

The planted early acknowledgement first showed as `no_crash`, since Raft's checks of its own state live in a second crate, whose assertions were still on.

### On separate machines

Two clusters shared six virtual machines of two cores (AMD EPYC, about 3 ms round trip): five voters with a whole base, and three copies of a spread base on six servers. Each had 120,000 seeded leaves
and a window of 8. A seventh machine recorded for 300 s as five identities, with blocks of 12 and of 600 transactions. The plan had six power losses (three on all servers, one of those on capped disks),
four partitions, two pauses, a spell of packet loss, and a machine destroyed and replaced. A voter of the whole base was replaced, with a partition 0.3 s after the command.

| Commit | Base | Blocks | Calls, and those that met no fault | Answers compared | Violations |
|---|---|---|---|---|---|
| 350a88f | Whole | 1,141 | 168,965; 36,190 | 4,103,732 | 18, all `block_pruned` from views and replayable forks |
| 350a88f | Spread | 1,085 | 177,919; 38,912 | 4,661,883 | 23, the same |
| 7fc6e3b | Whole | 1,326 | 183,189; 39,843 | 4,649,716 | None |
| 7fc6e3b | Spread | 1,197 | 189,606; 42,182 | 5,580,548 | None |

`verify` passed on every disk after the second run. All four minutes of the plan count as one fault, so errors were judged only before and after it.

Also seen: `status` listed a removed voter as a voter if it asked that server first, while it still ran. The leader stops sending to a voter before that voter has applied its own
removal. The client now takes the members from the server with the most entries, and a server that gets no entries asks its peers for them. We did not make `Describe` linearizable, since
`status` is needed most when there is no majority.

**Not covered.** The load uses only the Rust client. Neither privacy nor "forks do not stall each other" is judged from a history: tests and timings hold those. CI checks that the planted patches apply,
and not that they are caught, since each needs a build. The soak was not run again.

## A run fell short of a merge

Seed 13, for 60 s beside two test suites, broke no promise in 2.7 million answers but failed its `coverage`: no key index was merged. The first guess was that too few blocks had been folded.
Listing each server's files every 4 s, on one and on two cores, showed otherwise:

| Seen | So |
|---|---|
| The first blocks were folded by block 16, but left top levels of 372 and 408 kB, just below the 32,000 entries at which one is merged | The 30,000 keys for each holder counted on the load for the rest |
| Those levels then grew by about 1 kB a block, or 100 keys, since few of the blocks that win are large | The first merge came near block 30, and a run on one core made only 45 blocks |
| A holder that builds its index again puts every key in the bottom level | Damage before that moment takes the holder out of the count for good |

The servers were right, and the run left its own demand to chance. It now begins with 40,960 keys or more for each holder, so their fold must merge. It reads the counters four times a second until it has
what it needs, since a restart resets them. And a machine too slow to fold those blocks gets more rounds of faults, up to three times the run's length. The check itself is unchanged.

A first form with 65,536 keys merged too, but on one core of a machine at a load of 45, a voter took 46 s to copy the larger state, and caught up 4 s after the run had given up on it.

## The check of proposals, archives and batched folds

Someone who had written none of that code read it and ran it. The runs last 60 s each, two at a time on virtual machines of 8 cores. No run gave a wrong leaf, path or root, or lost a block.

| Commit | Runs that passed | Trials that passed | Reproductions of 0.1.0's faults |
|---|---|---|---|
| 1bc236b | 26 of 30 | 400 of 400 | 44 of 45 |
| 2682198, with batches in the harness | 7 of 8, two of them of 40 s | | |
| 139549f | 29 of 30 | 599 of 600 | 44 of 45 |
| 7ce3e87 | 22 of 22: 265 faults, 49 million answers | | |
| 940fdba | 3 of 3 | 325 of 325 | |

Seed 13 passed on three of those commits. Each seed that failed was run again only after a fix, and all passed on the last commit that ran them.

| Seed | Broke | Cause | Fixed in |
|---|---|---|---|
| 116, with an archive | `recovery` | A server without a state asked only its first upstream who the members were. That voter was dead, so an empty archive never heard of the holders of a spread base | 778d615 |
| 102 | `no_crash`, `recovery` | Beside a spread base an archive has every part. With one damaged, it took itself for a holder that lacked its settings, and exited at every start | 139549f |
| 114, 122 | `recovery` | A commit of a proposal took 60 s on a server that was behind, since the tries multiplied with its depth. It kept the old store open, so the state could not be copied | b0eeea5 |
| 211 with two parts, and 122 on 139549f | `window` | A read was waiting for a holder when its server closed the store for a copy, and got `block_pruned`. This is older than 0.2.0 | efe1dad |
| Trial 3525 | `recovery` | The scrub skipped the end of a key segment, which only a start reads. Answers stayed right, and the file stayed damaged | 940fdba |

Each of the two reproductions that did not pass had failed in its own set-up, and passed on the other commit. One sent its signal to a process that had ended, probably because the cluster was still
starting, at a load of 100. In the other a freeze was to lose five forks and lost none, though the report showed the stalled reads, as it must.

A running cluster of 0.1.0 was upgraded by the changelog's steps while its `bench` was committing: whole and spread on 139549f and 940fdba, and with copies of all keys on 139549f. The old `bench` finished,
every leaf was as before, and all disks and a backup verified. The old `run` passed all 14 conformance cases on upgraded clusters.

### Three runs on separate machines

As before, two clusters shared six machines of two cores, and a seventh recorded for 320 s. The whole base now had two archives, and half of its servers folded in batches. The spread one had an archive, and
gained three holders in mid-run. The plan had seven power losses (three on all servers), three partitions, two pauses, packet loss, capped disks, a voter replaced during a partition, and a
machine destroyed and replaced. After two of the power losses, each server of that machine got up to three flipped bits and six stale pages. `verify` passed on every disk after every run.

| Commit | Base | Blocks, and those committed on a proposal | Answers compared | Violations |
|---|---|---|---|---|
| 1bc236b | Whole | 1,276; 105 | 7,378,112 | **217, all `no_needless_errors`** |
| 1bc236b | Spread | 1,217; 89 | 7,744,487 | None |
| 139549f | Whole | 1,280; 102 | 6,632,820 | None |
| 139549f | Spread | 1,311; 121 | 7,586,549 | None |
| 7ce3e87 | Whole | 1,329; 106 | 7,388,645 | None |
| 7ce3e87 | Spread | 1,327; 125 | 8,564,922 | None |

In the first run a voter and an archive on one machine gave `unavailable` for up to 44 s after the last restart. That machine's host had taken 297 s of CPU from it, against 7 to 31 s from the others, and the archive
logged 20 pauses. That is the likely cause, but it was not proved. The machine was replaced before the later runs.

### Planted bugs

Two patches had stopped applying cleanly, and were mended. Seven bugs were caught under the promise that they break, `old-catch-up` from the history of a run that was stopped during its audit. `retry-applied-twice` and
`reordered-operations` were not run. `early-acknowledgement` failed its run as `no_crash` and `recovery`, and so counts as missed: the cut-off leader saw that its chain had diverged, and stopped before
it had acknowledged any block.

### Fault tests that were changed

| Change | As strict? |
|---|---|
| A long run begins with more keys, and may go on for three times its length | Yes: the demand is the same, and the state is larger than before. The merge may now come before the faults. The step from 65,536 keys down to 40,960 followed a failure, so a run with 120,000 seeded leaves was made, and passed |
| The test of batches arms its power cut before the store opens | Stricter: a resumed fold can be cut too |
| The harness does not ask for block 0's changes | As before archives, when it did not ask either. `cli::archive` compares them with an embedded store's |
| The damaged marks of short tiles moved to a test of their own | Stricter: the same three cases, and marks that come back |
| Two tests fill their disks before the proof, which now writes the layer | Yes: no assertion changed |
| A test's kill waits for the process to end | Yes |

### What no recorded run would notice

- Only a base of 4 GiB folds in batches by default, so no run had met a batch. Half of a run's servers now do.
- The trials have no archive. Eight runs with archives drew only kills and damage instead.
- A proposal's loss is excused one lease after its seal, even if it was renewed. Its leases, its memory and the limit of 64 rest on `store::model::proposal_rules`.
- The states are small, so reads are cold only after a restart.
- TypeScript, the Aztec socket, backups, stalls and limits rest on their own tests, as before.

**Left open then, and [since mended](archive.md):** an archive that had to copy the state asked the other archives once. If none answered just then, it kept a gap for good.

## Failures that were seen once

None came back when it was repeated by itself on a machine at a load of 100: 9 runs of seed 211, and about 100 of each test, some frozen for up to 0.7 s at a time. The first failures' logs were gone.
So each cause below was found by reading, and then shown to give that failure. That it was the cause on the day is likely, and not proved.

| Failure | Cause | Shown by | Fix |
|---|---|---|---|
| Seed 211 on a spread base broke `no_needless_errors` when two followers copied the state | The runs keep 256 KiB of log, less than one slot of 1,000 transactions. A follower that lagged for a few seconds, with no fault, was overtaken by the purge and ended its forks | With hand-overs as the only fault, on three busy cores, two followers did so | The voters keep the log for a follower that still reports |
| A test of a state copy beside a busy donor | The thread that ends leases held every readable block while it swept their trails. If it lost its core, it pinned a block that left the window, and the donor folded late | With a pause of 30 ms planted in the sweep, 3 of 3 runs failed as "pruning stalled", and with the fix 0 of 4 | It holds only the trails |
| A test of hand-overs | The leader gave a successor 300 ms to answer, and then refused for good, or stopped without one | Links that stall for 450 ms and for 2 s | It waits 1.5 s, as for any peer, and an operator's command tries for 5 s. A second cause [stands](#a-load-that-outruns-the-voters) |

The first guess for seed 211 was that the holders had passed the followers over. But those copied at block 8 of a window of 40, when nothing was pruned. No log line said why a server gave up its state, and now one does.

| To keep a lagging follower in the log | Verdict |
|---|---|
| A longer log in the harness | It would only hide the case, which four of the largest blocks also make with the default log |
| Keep the last 10 s of entries | It holds the log for the dead too, so short faults would no longer reach the copy |
| The relay keeps what it was last asked for | A follower that lags also turns to other voters, which have purged it |
| **The follower's load report names its next entry** | Kept. It reaches every voter with no new message, and lapses 4 s after the last |

Seed 211 with slow links alone, for 50 or 60 s, made 7, 1 and 2 state copies before that change, and none in two runs after it. So a follower now copies in a run only after a longer fault, or damage.
At first an archive got no such hold, since it must not hold the others back. But in a test on a busy machine, a live archive that had just copied the state was overtaken again, and lost 51 more blocks. The hold is bounded,
and delays no fold, so archives now have it too.

That test had failed for another reason. It meant to leave the second archive behind the logs, but waited only for the voters' folds, and they still held their logs for the first archive's copy. So the second caught up with no gap.
The test now also waits until each voter has purged what the archive lacks.

### A load that outruns the voters

Later the test of hand-overs under load failed in 4 of 15 runs of its whole suite, with 24 or 51 tests at a time on a machine at a load of 60 to 140. Three of those came after both fixes above.
In the two whose statuses were printed, the server that made the blocks had applied 72 entries against the others' 24 and 25, and 312 against 192 and 201. It adopts its own forks, and only it paces the load.
The others must pull each layer, or hash it again once they are past the window of 4. So no voter was fit to lead, and the refusal was true.

Then three tests failed in one run, with two voters about 300 entries behind after two minutes. Two things were changed, after the [last check](#the-last-check-of-020), and the tests were not.

| Cause | Fix |
|---|---|
| A server that is behind asks idle peers for a layer first. Two laggards so gave each other 50 ms a block, before any peer could say that it was pruned. This is from the code and the rates | Such a server waits only for the block's origin or its relay. With two suites and a build on one machine, the hand-over still failed in 2 of 3 runs, as before |
| Starved of cores, the other voters apply more slowly than the one that makes the blocks | After 0.5 s the leader holds new blocks back until the successor has caught up, as Raft's own transfer does. It does so only for an operator's command, and a successor that answers. With three suites and a build on one machine, all 6 runs passed |

A voter still slows the leader only when its backlog is large in bytes. A bound in entries would keep a majority close behind, but not the voter that the operator names, and was not tried.
After both changes, six `chaos` runs of 60 s at f33ceb5 (seeds 7001 to 7006; whole, spread and with archives) found no violation in 4.1 million answers. The rest of the check was not repeated.

The same runs failed three other tests once each, in their set-up: zeros written over zeros, an election before a slow disk had logged an entry, and a disk that was filled before earlier entries were saved.
Those causes are from reading. Each set-up now rules its cause out, and no assertion changed.

## The last check of 0.2.0

A model that had written none of the code read the changes since 2ad9f51 and ran them. **No run failed, and none was repeated.** The commit ea4d8fa adds to e6f9a50 only that
the voters keep the log for a lagging archive, and a counter.

| On one machine | e6f9a50 | ea4d8fa |
|---|---|---|
| Runs of 60 s, on new seeds from 5000 and from 6000: whole, spread and with archives | 21: 376 faults, 43 million answers | 51: 988 faults, 107 million answers |
| Trials of bad disks, and those in an archive's history | 400; 100 | 200; 100 |
| A running cluster of 0.1.0, upgraded while its `bench` commits. Leaves and headers are compared, the old clients run, and disks and backups are verified | Whole, spread, and with all keys | Whole and spread |
| The old `run` on upgraded clusters; five files of the old TypeScript client's tests | 14 of 14 cases; 36 of 36 tests | |
| TypeScript forks, views and proposals race to add one to a slot, while servers are killed and frozen. Each block must have its count and its one winner | 53 faults, 2,961 blocks | |
| `bench` with direct reads forced on, beside folds | 46 blocks, no wrong answer and no repair | |

### On separate machines, with growth and an archive's gap

Four clusters of ea4d8fa shared seven virtual machines of six cores, and two more recorded for 370 s. The plan had eight power losses (three on all servers, one of those on capped disks), four partitions,
two pauses, packet loss, 30 flipped bits and stale pages on one machine, and a machine destroyed and replaced. No server crashed, and `verify` passed on all 32 disks.

| Cluster | Load | Blocks | Answers compared | Violations |
|---|---|---|---|---|
| Five voters and two archives. A dead voter was replaced. One archive got a gap, and closed it in 5 s | `chaos` | 1,852 | 7,596,134 | None |
| A spread base that gained three holders. Its only archive was cut off for 36 s with a log of 1 MiB, and reported its gap | `chaos` | 1,643 | 7,726,195 | None |
| Three voters, one of them replaced as a partition began | `bench` with transfers, and then also `ahead=2` | 171 | 291,664 | None |
| A whole base that became spread over six holders | `bench` with reorgs and racers | 198 | 11,872 | None |

A record of `bench` has no reads. So three proofs were also fetched at each canonical block of those two clusters, mostly from the archives. All 1,209 held against the roots that the clients had been told.
No commit of `bench` took over 3.6 s. Its slots took up to 32 s while an archive was cut off from its peers and not from the clients, since a slot waits for every server that it counts as live.

### What the reading and the rehearsal found

| Found | Then |
|---|---|
| A fork whose stream broke under a running request ended after 10 s, before its lease | Fixed in 5c71552 |
| In TypeScript, a subscription that lost its race to another server stayed open | Fixed in 5c71552 |
| `bench` with `ahead` does not recover once its proposals are lost, as when all servers are killed. It ends with an error and no report | It now [gives its report](bugs/known-20-bench-ahead-no-report.md). On the machines it ran only after the power losses on all servers |

Every changed test and check is as strict as before, but for one. Runs with archives now end pins after 2 s, so that their servers fold, and that excuses more lost forks. Runs without archives keep their deadline.

**No recorded run covers** these promises, which rest on their own tests: that forks do not stall each other, the bounds on memory and garbage, secrecy against timing, roles and certificates, full disks and failed fsyncs,
a proposal's leases, and the Aztec adapter and socket. The planted bugs, the soak and the reproductions of 0.1.0's faults were not part of this check.

## Three things that it could not see

**A reader that believes a holder which is behind.** [Four runs had missed](long-faults.md#planted-bugs) that planted bug. The holder must lack layers that the reader has dropped, and must still be on its routes. But an older disk was only
a window old, and the holder's first heartbeat takes it off the routes. So in runs with long faults, half of the rolled-back holders now wait until the fork servers have dropped those layers, and come back unable to call anyone.
The planted `fold-unchecked` then gave 18 wrong answers in 60 s, in both rounds that had such a holder. A new kind of fault would have changed what every existing seed draws.

**Whose writes a witness has.** Roots do not show that. The model now keeps each tree's steps, by the words of the protocol, and each witness of a block or a proposal is held against those of the fork that made it. Some builders, validators
and twins of proposals first give a slot a value that does not last, so they reach the proposer's roots by other writes. The planted `steps-by-roots` is [the bug of 0.4.0](steps-and-roots.md). It was caught in one block of 183, so a short run can miss it.
A refusal of a proposal's witness is not judged.

**The Python client.** A guest process makes its own calls and describes them, and `chaos` takes the time before and after each. A history of its own, merged by clocks, would have needed a clock error for the whole check.
The guest builds on forks, replayable forks and views, cancels about half of its commits and asks again, finalizes, and cancels its waits for events. It ends only once each kind of fork has won a block.
It uses only the asyncio interface, one call at a time, and no proposals or branches.
