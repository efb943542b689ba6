# What is left in the default's two chains

## The problem

At the full peak the default slot takes 2.2 to 2.3 times its limit, and the target is 1.7. [The second table](where-the-time-goes-2.md#what-stands-between-the-result-and-the-limit) names four parts. Three had been tried already: [a builder's wake-ups](wake-ups.md), [the validators' tail](stolen-servers.md) and [their rounds](the-beat.md). So we profiled both chains again, and traced the fourth, the block's opening.

[`chains.py`](results/view-build/chains.py) has one builder with its own server, one server for 7 or 16 validators, and 4 to 13 holders, behind a delay line of 2.6 ms a round trip. The builds were optimised, without LTO, on a processor with IFMA. **The machine's load was 30 to 125 on 32 cores,** so whole slots show nothing here. Only counts of samples and the waits for the block are used.

## The allocator gave everything back twice a minute

The only large line of the profile that was neither hashing nor switching tasks was the kernel's zeroing of fresh pages. It came in bursts, 30 s apart.

**Wrong guess, in the code since its first release:** that a purge delay of 30 s keeps memory which was used in the last 30 s. In mimalloc 3 the first free starts one timer for a whole arena. When that ends, everything that is free at that moment goes, however lately it was used. So every fifth slot faulted its memory in again, on the threads that validators wait for.

These virtual machines also hand free pages back to their host. Touching 256 MB of huge pages took 8 to 15 ms at once, and 217 to 665 ms after a rest of 5 s, with up to 10 ms for one page.

| Kernel time in faults and purges, ms, from 40 to 100 s of a run | Before | After |
|---|---|---|
| The builder's server | 296 | 69 |
| The validators' server | 301 | 142 |
| The worst 10 s of each | 172; 144 | 32; 69 |

That is one run of each, so about 0.1 s in every fifth slot. It is a gain for p99, and none for p50.

| Option | Verdict |
|---|---|
| **A period of a day, in servers that watch their own memory** | Kept. They [release it](memory-budgets.md) at 60% of their limit, or when it crowds out the page cache. Their peak is as before, but they no longer shrink after it |
| The same for holders and commands | No. Nothing watches their memory, and a holder needs its page cache |
| No purging at all | The allocator then marks nothing as free, so a later release would find nothing |
| Purge after a rest | The first slot after a rest is [the slow one](stolen-servers.md) already |

The period has no test, since it shows only as time, and only after 30 s. A tester found that [the release did not work](bugs/free-memory-is-never-released.md).

## Stages that double lost

With the origin's link held to 20 MB/s, the rig opens a block as the full peak did: the first stage after 0.12 s, and the whole after 1.15. On four cores with no cap those are 0.06 and 0.3 s, and on one core 0.05 and 0.5. **So bytes, and not the origin's hashing, are enough to explain the full peak's opening.** A stage takes 800 bytes for each old leaf. The first waits behind the block's steps, and at the full peak also behind the checkers' claims.

The trace also showed that the origin works on eight slices at once, so a stage shares the cores with the next. The commit "Try stages that double, made one after another" changes both.

| A validator's look-ups with its waits, ms, in three runs each | Stages that triple | That double |
|---|---|---|
| Four cores | 91; 88; 79 | 114; 91; 81 |
| One core | 76; 72; 71 | 75; 93; 86 |
| 20 MB/s | 171; 160; 210 | **116; 154; 181** |

That is 30 ms of a slot of over 4 s, in one case of three. More stages are also more slices, and a server with few relays fetches eight at a time. `validators_wait_for_a_slow_publication_also_after_its_commit` delays each message by 2.5 s, and failed, since the publication expired first. So it was taken out.

Sending the first stage ahead of the steps and the claims should save 60 to 80 ms, by arithmetic. It was not built: validators of transfers need those first, and the origin cannot tell which kind will come.

## What stands

- **No function outside the hash kernel and the operating system has 2% of a fork server, or 3% of a holder.** Switching and waking tasks is 9 to 16%.
- [Bare messages](placement.md#gathering-when-fork-servers-are-not-holders), with no database, took 1.3 s for a builder and 1.7 to 2.3 s for validators on such machines. That is 1.2 to 1.5 limits, on another day. So 1.7 leaves about 1 s for 592 requests' work, the holders' disks and the slowest machines together.
- Only a client can make its 296 requests fewer, and [a view](executor-view.md) does that.
