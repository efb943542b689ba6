# Five blocks a second

## Problem

Many bounds were counts of blocks, chosen for 6 s slots. At five blocks a second they pass 30 times as soon: the window in 51 s, and the backlog that slows commits in 13 s. And a window that covers a rollup's finality has
thousands of blocks, so whatever walks it is done five times a second.

All runs here shared 32 cores and one disk with compilers, at a load of 60 to 300. So they show growth, counts and long stalls, and say nothing about the p99 of a 200 ms slot. **Whether a spread base misses no slot in 3,000 was not measured here.**

## What stays flat

`forkwood bench` with `execution=transfers key_skew=1 slot_period_ms=200`, one builder, two validators and 60 transactions a block, on a debug build. Each server had `memory_bytes` of 1 GiB, the window was 128, and
`forkwood events` followed. No answer was wrong.

| | Whole, with an archive: 3,000 slots | Six holders and an archive: 4,000 slots |
|---|---|---|
| A voter's heap from the fourth minute on | 303 to 341 MiB | 342 to 441 MiB |
| The archive's | 230 to 286 MiB | 268 to 311 MiB |
| A holder's | | 167 to 197 MiB |
| A voter's layers, but for the slow disk below | 131 to 132 | 147 to 155, and once 189 |
| The log | 4 MB more a minute, far from its 512 MiB | The same |

Threads, open files and mappings were flat too, but for a holder's, which has several files for each extent. A local cluster's tiny extents make that show: 255 to 492 files in 300 blocks of 1,000 transactions.

## A slow disk stopped commits

For two minutes the shared disk was slow. The whole cluster's layers rose to 240, and two commits took 12 and 10 s. The spread cluster beside it had no commit over 0.6 s, but a slot of 17 s, probably because its archive has a whole base.
That fits the rule for pacing, though no log was kept to prove it: 64 layers behind, and 64 blocks later a commit waits for the whole step of folding that is under way. A fold has about 45 syncs in a row, so at half a second a sync it outlasts those 26 s.

Those 128 layers took under 20 MB, where the rule was made for 4 GB. Now up to 512 layers may be due while they take under 1 GiB, or an eighth of the memory. That rides out two minutes, and changes nothing for the default workload.
A disk that stays too slow still slows the chain. The run was not repeated, since the slow disk was chance; a test holds the new bound.

## A long window

The roofline for a commit is no work for the blocks that it does not touch.

| Work for each block of the window | When | Now |
|---|---|---|
| Asking whether it is still readable, under both write locks | Each entry | Only the oldest are asked, unless a dropped block has gone. A test counts 600 visits before, and no more than for a short window after |
| Asking whether its layer is canonical, under both read locks | Ten times a second | Only if the count of layers says that some are not |
| Walking back from the tip, to find the layer to scrub | Each step of the scrub | By height |
| Walking its ancestors, so the square of the window in all | Each start | Each block is made from its parent |
| Counting a reference to its layer, in each tree's key index | Each commit and each fold | The layers are in shared pages |
| **Rewriting all its keys** | Every 32nd fold | Below |

The last was the one hiccup. Every bucket of the key index goes stale with the same removal, so all were swept by the same later one, under the lock that a commit needs. Now a bucket may stay stale for a sixteenth of the
window or 32 removals, and up to twice that by its place. Most are rewritten by new keys before then. A row is used again once no bucket is stale from its time, which no longer rests on a fixed age.

The example `keys` with its constants at 4,500 blocks of 2,000 random keys, on a debug build, three runs in turn. The paging of the layers was not measured apart.

| ms | Before | After |
|---|---|---|
| A removal, mean | 6.4; 6.6; 7.0 | 1.9; 1.8; 2.0 |
| A removal, longest | 115; 151; 117 | 9; 10; 12 |
| An add, mean | 6.6; 6.9; 7.3 | 6.2; 6.1; 6.9 |
| Bytes a key | 16.7 | 17.2 |

**Wrong guess:** that the walks would show in a profile. With a full window of 4,500 small blocks, before any of this, the largest was under 1% of the server's CPU. The sweep of idle trails takes about as much, and stays.

## How long blocks stay readable

| Option | Why not |
|---|---|
| A window in minutes | The log has no clock. The leader could log the oldest block as it goes, but the disk would then depend on the pace, and still need a bound in blocks |
| Keeping every block until it is finalized | A chain that never finalizes, or whose prover stops, would fill the disk. The contract bounds garbage |
| A longer default | 4,500 default blocks are 140 GB |
| **A count, with its price and a warning** | Kept |

The harm of a short window is silent: it makes a block final, and the user finds out when a rewind is refused. But each `finalize` shows how long blocks wait. So servers report that lag, an alert fires at four fifths of the window,
and `status` warns past it. `admin history` prices a longer window from the present layers.

The longest window is now 16,384 blocks, or 55 minutes. Pins keep 8,192 layers in place of 16,384, which is still more than their deadline's worth, so the most mappings stay at 49,152.

## The roofline of a 200 ms slot

Unlike those above, these runs had 32 cores to themselves, but no IFMA. They had 1,000 transfers, 4 builders and 400 validators, on a clock of 300 ms, or 400 when spread. Each column is the mean of 50 slots in the quietest of three runs.
The three had a p50 of 194, 188 and 181 ms on a whole state, and of 331, 319 and 260 on a spread one.

| ms | Whole | Spread |
|---|---|---|
| The proposer opens its fork, reads, executes and uploads | 21 | 37 |
| Its look-ups, with their rounds | 8 | 33 |
| Its hashing and waits for a core, beside the other three builders | 57 | 54 |
| Publishing | 5 | 5 |
| Until two thirds have validated. Meanwhile every server hashes the block, and on a spread state its proof first | 81 | 120 |
| The commit, and until all can fork it | 13 | 15 |
| CPU of the servers and of the generator | 2,550 and 1,100 | 3,940 and 1,040 |
| **That CPU on 32 cores** | **114** | **156** |

The first three rows overlap by 4 ms. The two long steps are bound by the cores, so running their parts side by side gains nothing. Each of the others needs the answer before it, and they add up to 47 ms on a whole state.

With IFMA, a profile on a busy machine gave the generator 48% of all CPU, and the hash kernel about half of the servers' share. If the generator takes 1.1 s there too, **the roofline is about 70 ms, which is the target for p99,** and the measured p50 of 84 is 1.2 times that.
So the target needs cheaper validators, or other cores for them. Each takes 2.7 ms, and no function has over 11% of it. Nothing was changed.

### Opening a proved block earlier

On a spread state, forks may follow a published block only once it is hashed. [The large run](large-run.md#what-is-left) suggested opening it as soon as its proof is checked. That is safe: every leaf and sibling has been hashed to the base's root by then,
so a fork gets what it would have worked out itself. It cannot help a validator on a view, which asks only for the roots. So we timed the default workload, with 2 builders, five voters and 24 holders, in three pairs of five slots.

| | As it is | Opened 0.19 s earlier |
|---|---|---|
| Validation p50, ms | 3,127; 3,012; 3,132 | 3,050; 3,091; 3,107 |
| The servers' CPU a slot, s | 85.2; 81.1; 86.3 | 85.5; 84.4; 84.8 |

It gained nothing, probably because validators that come early already share their work with each other. It is "Let forks follow a proved block before its new roots are hashed", and was removed by "Open a proved block only once it is hashed, as before".
It was not tried on separate machines.

## Left as it is

- **A small base folds each layer by itself,** for 22 ms of CPU and 45 syncs at 400 transactions. That is a fifth of an idle server's CPU, and under 2% beside 400 validators. Batches would halve it at best, and make each rarer fold a longer burst.
  A slow disk makes batches anyway.
- **A fold that ends between a block's staging and its commit** voids the staged keys, and the commit adds them again. With a long window that is the 6 ms above.
- **All copies of an extent hash their slices at the same moment,** on one thread each. On a holder with one core, reads share it for that time. A lower priority would help, but could starve the fold, and could not be measured on a full machine.
