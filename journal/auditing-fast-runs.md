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

**What it does not do.** It checks no more of a fast run than of a slow one: 1,000 slots of 1,000 transfers get about 90 views. `samples_unchecked` says how many answers were left out. A block of over 200,000 leaves is never read early, and a window of under three blocks is gone before its samples arrive.

**A find on the way.** `--plant-wrong-answers` falsified only paths, and transfers read none, so it planted nothing there. It now falsifies their values too, alike in all executors, which only the reference can see.

**Tests.** `crates/forkwood/tests/cli/bench_audit.rs`. With a window of 12, lies in the first 13 of 43 slots went unseen before.

## The hosts' clocks

A recorded history of several machines passed the checker only after its times were shifted by hand, by up to 182 ms. Each process now reads the coordinator's clock 16 times when it joins, keeps the reading with the shortest round trip, and counts on from there by its monotonic clock. Its own wall clock plays no part. Drift during the run is not corrected: 50 parts in a million use up the checker's 100 ms in half an hour. This has not been run on separate machines.
