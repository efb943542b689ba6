# Does the new spread base meet its targets on one machine?

`deploy/holder-trials.py` has the trials, and [the manual](figures-before-0.4.0.md#holders-on-one-machine) their latest figures. This entry has the other runs, and the comparison with the strided design.

## Against 0.3.0

Commit 5caefd9a and 0.3.0 ran in turn on a separate machine of 32 cores, at the full peak, with 8 million leaves, a full window of 8 and four flat slots. Its slots take twice as long as with IFMA. Its host was busy in the first pair.
A limit of 200 s cut every run of 0.3.0 short, and the first of ours, hence the gaps.

| Slot p50 in s; the servers' CPU in s | 0.3.0 | 5caefd9a |
|---|---|---|
| Five whole bases, `key_skew=0.7` | 5.66, 4.64, 4.58; 135, 119, 120 | 5.78, 4.58, 4.59; 132, 120, 118 |
| The same, skewed transfers | 2.80, 2.07, 2.13; 68, 55, 61 | 2.50, 1.98, 2.35; 67, 58, 62 |
| `--voters 3 --parts 8`, `key_skew=0.7` | none, 8.11, 7.98; 206, 206 | 10.76, 7.24, 7.93; 250, 195, 221 |
| The same, skewed transfers | None | none, 3.38, 3.60; 99, 104 |

A whole base is no slower, and its commit in the default workload takes 10 to 11 ms in place of 15 to 18. That also answers [one pair of runs](round-trips.md) in which the growing windows seemed to cost 9%.
With both roles on every server the new design is no quicker either, as expected: all 24 still get every layer. Validating transfers on a whole base takes 520 to 650 ms, against 550 to 650, so the target of half is far off.

## Runs that went badly

- **1,000 holders on a machine with a load of 150** missed every slot, by 30 s, and lost their leader. Each key goes to 133 holders of its tree at that width. The reads were then [given threads of their own](holders-as-servers.md). The next run was also on a quiet machine, so what that gained by itself is not known.
- **The first run with a destroyed holder** missed two of 22 slots, at 6.1 and 6.3 s. Those were the 15th and 16th, and the healing had ended by about the 11th, with no slot over 3.8 s. The cause was found later, and is below.

A holder's bytes are counted on a zone that was down and catches up, so that they leave out the reads. The first plan was to subtract those, but a holder has one counter for both.

## Why the slots after a loss were late

A later run missed its last eight slots. We sampled `status` and each process's CPU once a slot, under `perf`. The fork servers' CPU did not grow, and the healing ended in time.
But at the first fold, which a window of 8 puts at block 16, extents began to move again and never stopped. [Sound holders had been given up](bugs/slow-fold-counts-as-failure.md), since the trial's `dead_after_ms` is shorter than a fold.

This is one pair of `loss 12 --set builders=12 --set validators=160`, on 32 quiet cores without IFMA, built without LTO. That load leaves the machine 1.4 s of each slot to spare.
The newer build also [opened proved blocks earlier](fast-chains.md#opening-a-proved-block-earlier), which changes nothing by itself.

| | Before | After |
|---|---|---|
| Slots missed, of 22 | 9: the 13th, and the last eight | 0 |
| Slots 1 to 8, s | 4.5 to 4.9 | 4.5 to 4.8 |
| Slots 9 and 10, while the spare takes 677 MB | 5.9, 5.7 | 5.99, 5.4 |
| Slots 13 to 22, from the first fold on | 5.8 to 17.0 | 4.6 to 5.2 |
| Extents moving after the healing, of 63 | Up to 55 | 0 |
| The holders' CPU over the run, s | 1,307 | 437 |

The three fixes were not timed apart. What is left is the healing itself: the spare takes 98 s of CPU in 13 s, from the cores that the slots use.
With IFMA two fifths of its CPU go to admitting the extents, much of it because each one rewrites its tree's whole index. Admitting several at once would save that, but leave them short of a copy for longer, so it stays.

**Wrong guesses.** We suspected the routes after the loss, a cost that grows with the layers, and a machine at its limit. We also took a burst of 10 GB of writes for the fold's, which wrote 2.4 GB: it was another program's.
No control without the loss was run, since `status` named the cause.

**At the full peak it is still missed.** One run of f2946b89, on 32 quiet cores with IFMA, missed 6 of 22 slots. The first eight took 4.8 to 5.3 s. The next four took 6.2 to 7.0, while and after the spare used 66 s of CPU in 14 s.
Slots 13 to 20 took 5.2 to 5.8 s, and the last two 6.1 and 6.2. We did not trace those two.
