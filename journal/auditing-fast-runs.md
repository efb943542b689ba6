# Auditing a run that outlasts the window

The audit ran after the last slot, and needs each sampled block's base. In one run of 200 ms slots it could read 76 of 1,552 views, all from the last few seconds. A fault in any earlier slot passed, unless forks disagreed about it.

| Option | Verdict |
|---|---|
| A longer window, or an archive | Not built. It changes the cluster that is being timed |
| Hold a fork of each picked base until the end | Not built. Servers would keep pruned layers for the whole run, and one restart loses them |
| Read and hash during the run | Not built. The reference takes about 10 s of CPU for 200,000 leaves, in the process that keeps the clock |
| **Read during the run, and hash after it** | Kept |

The reference trusts only the base's roots, so the leaves and paths prove as much later as they would at once.

- Only a base that will not outlive the run is read early. So a run that fits the window is timed exactly as before.
- The last window keeps its budget of 200,000 leaves, and each earlier slot adds its even share of as much again. So the picks are spread over the run, and what waits in memory is bounded. The audit after the run takes up to twice as long.
- The auditor saves up for a large view. Taking whatever it can afford would always pick the small ones.
- A fork pins the base while it is read, so the reads need not race the pruning. One request of 250 reads is out, for at most a quarter of the time.
- A fork that is lost, or a cluster that is unavailable, fails no run while the slots go on, since faults may be injected then. Any other error does.

**What it costs the slots.** Mean slots in ms, of 1,000 transfers with 8 validators, 4 builders and a window of 16, with and without early reads in turn. The servers were 0.5.0's, and shared four cores with a development build of the generator, on a machine whose load was 75 to 160.

| Slots in the run, and of those timed | Without | With |
|---|---|---|
| 300 and 60, on three voters | 374; 435; 496 | 401; 488; 443 |
| The same with three holders | 723; 582; 704 | 693; 695; 689 |
| 60 and 30 | 419; 428; 412; 336 | 396; 320; 481; 397 |
| 1,000 and 30 | The row above | 319; 357; 405; 342 |
| 60 and 60, while the load fell from 118 to 77 | 285 | 500 |

So no slowing shows above the noise, but that noise would hide a tenth. A quiet machine has yet to settle it. The reads are not free, and a short run has them closest together: the last row read 12 views early, and its servers sent 2.1 MB a slot against 1.2. If that matters, cap a slot's share by its block's size.

With `--plant-wrong-answers`, 100 slots of 50 transfers every 200 ms had 575 of 618 samples checked, and all were found wrong. Of the 171 views, 141 were read early.

**What it does not do.** It checks no more of a fast run than of a slow one: 1,000 slots of 1,000 transfers get about 90 views. `samples_unchecked` says how many answers were left out. A block of over 200,000 leaves is never read early, and a window of under three blocks is gone before its samples arrive.

**A find on the way.** `--plant-wrong-answers` falsified only paths, and transfers read none, so it planted nothing there. It now falsifies their values too, alike in all executors, which only the reference can see.

**Tests.** `crates/forkwood/tests/cli/bench_audit.rs`. With a window of 12, lies in the first 13 of 43 slots went unseen before.

## The hosts' clocks

A recorded history of several machines passed the checker only after its times were shifted by hand, by up to 182 ms. Each process now reads the coordinator's clock 16 times when it joins, keeps the reading with the shortest round trip, and counts on from there by its monotonic clock. Its own wall clock plays no part. Drift during the run is not corrected: 50 parts in a million use up the checker's 100 ms in half an hour. This has not been run on separate machines.

## The method in release 0.6.0

The reference takes up to 200,000 leaves from the last window, or
from the last 256 blocks if that is longer. Each earlier slot adds its even share of 200,000 more.

Those earlier blocks would be pruned by the end, so the generator reads their leaves and paths
during the run. It holds one fork for that, with one request of 250 reads out for at most a quarter
of the time. This needs a window of three blocks. A run that fits the window reads nothing early.

| Key of `audited` | Meaning |
|---|---|
| `samples`, `samples_unchecked` | The answers that clients kept for the reference, and those that it did not get to |
| `answers`, `views` | What it checked, with the values that it read to execute transfers, and the blocks that these came from. The run fails with under 100 answers |
| `views_read_early` | The views that it read during the run |
| `views_unreadable` | Those that it picked, but whose base was pruned, or out of reach during the run |
| `failures` | Any other reason why it could not read one. Each fails the run |
