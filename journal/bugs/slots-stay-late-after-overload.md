# Slots at 80% of their period can stay late after overload

**It stands,** also in [quiet runs with a fair period](#with-a-fair-period), and 0.5.0 has it too. It has no test, since it needs a quiet machine. It costs time. The promise is that slots are on time again within the backlog and two, which is at most seven slots.

## What came

With skewed transfers on a spread state, 2a93fe23 missed 23 and 12 of the 24 slots after a slowing, in the two runs that gave figures. 0.5.0 missed none in its one. The servers' median CPU for a slot rose by 31 and 59%, and 0.5.0's by 3%. [The entry on overload](../one-block-at-a-time.md#on-a-quiet-machine) has the runs and their limits.

## The CPU is the holders' folds

**Wrong guess:** that the slowing switches something on that stays on. The CPU rises as well with no slowing, and hardly at all with no folds.

The same load ran on six cores of a busy machine, with IFMA, at about 60% of the period. Every server's counters were read in each slot. There was one run for each row, and none gave a wrong answer. The figures are means of the slots 1 to 3, and of those from 16 to 30 or 36. The slowing took the slots 6 to 13.

| Slowed | Folds | Voters' CPU, s a slot | Holders' CPU | Folded, MB a slot | Missed after the slowing |
|---|---|---|---|---|---|
| Yes | Yes | 1.19; 1.17 | 0.15; **0.61** | 0; 35 | 0 |
| No | Yes | 1.19; 1.20 | 0.14; **0.48** | 0; 31 | |
| Yes | No: the window was not full | 1.23; 1.28 | 0.14; 0.21 | 0; 0 | The first |

In the first row the forks opened, the writes, the previews and the adopted blocks were the same in each slot before and after, and 42 or 43 clients stayed regulars. So no forks went on moving, and no builds were wasted. Twins and hedged rounds were not counted, but the holders' threads that answer took 0.04 to 0.05 s a slot throughout.

Holders fold eight blocks or more at once. So two to five slots cost much more, and the next few have no folds:

| With no slowing | Servers' CPU, s a slot: between folds; in the worst slot | Folds, s a slot on average |
|---|---|---|
| With IFMA | 1.3; 4.3 | About 0.35 |
| With the portable hash, which the quiet runs had | 4.5; 10.1 | About 1.5 |
| 0.5.0, with IFMA, on cores that it overloaded | About 6.5; 12.2 | About 1 |

Both commits folded 31 to 37 MB a slot. That adds a quarter to a third to the CPU of the new commit's slot, and about a sixth to 0.5.0's.

## What follows for the quiet runs

They took their period from the median of five slots, and their CPU before the slowing from five more. That is less than one batch, so either may have missed the folds. A period that leaves them out is not at 80%: 3.8 s of CPU in 534 ms is 89% of eight cores, before the generator's share. A slot that is late then has next to nothing to catch up with.

That fits the runs, but is not shown, since they kept no counters. Two runs here took the period from the mean of 24 slots, and missed 20 and 11 of the 24 slots **before** any slowing. Other work shared their cores, so they decide nothing.

**What would decide it:** a quiet run whose period is the mean of three batches, with three more as its control. If the control misses slots too, the fault is that folds come in bursts, and it has nothing to do with overload. Folding at an even rate, [as a whole base does](../batched-folds.md#an-even-rate-and-a-short-queue), was not tried on holders.

## With a fair period

That run was then made, three times for each commit. [The entry on overload](../one-block-at-a-time.md#with-a-period-that-covers-the-folds) has the table. No answer was wrong.

| Missed, in each run | Of 24 in the control | Of 24 after the slowing | Of 20 after the stop |
|---|---|---|---|
| 0.5.0 | 1; 8; 1 | 23; 3; 3 | 18; 8; 7 |
| 3af9eeee | 7; 0; 1 | 24; 11; 1 | 8; 7; 2 |

**The promise does not hold.** In its first run 3af9eeee missed 24 slots in a row after the slowing, and 8 after the stop. In the other two it was on time again within five, but in one of them it later missed five in a row, twice, with no cause.

- **It needs no overload.** One control of each commit missed its last seven or eight slots. That was the run in which 3af9eeee stayed late, so it was late before the slowing began.
- **It is no regression.** 0.5.0 missed 62 of the 132 slots after a cause, and 3af9eeee 53, at shorter periods.
- **Wrong guess:** that a fair period would end it.
- **That folds are the cause is still not shown,** since these runs kept no counters either. Lateness that comes in stretches fits them. But back to back, with the folds running, no slot of 3af9eeee was longer than its period. Its servers' CPU after the slowing was 6 to 15% over the control's, which in the worst run is 90% of the eight cores before the generator's share.

What is left to try is folding at an even rate, with the holders' counters read in each slot.

## Slot by slot

[A script](../results/late-slots/why.py) then read who used the cores during each slot, from its builders' start to its commit. It ran the same load on six cores of a busy machine, with IFMA, no fault and [the newer rule for builders](../overlapping-slots.md).

| Period, ms | Missed | Correlation of a slot's own time with the holders' CPU | Holders' CPU, s: slots within the period; over it | By a linear fit, ms for each second of that CPU | For each ms that it began late |
|---|---|---|---|---|---|
| 258 | 5 of 160 | 0.72 | 0.14; 0.63 | 201 | -0.07 |
| 201 | 68 of 160 | 0.83 | 0.10; 0.31 | 217 | 0.07 |
| 178 | 79 of 160 | 0.83 | 0.09; 0.25 | 221 | 0.05 |
| 208 | 38 of 200 | 0.68 | 0.13; 0.34 | 180 | -0.01 |

**So a slot that begins late is no dearer, and the stretches of late slots are the folds.** The voters' CPU rises with them too. Each core that other programs took added 16 to 22 ms.

These periods came from 32 slots back to back, and were too short. Held forks keep the floor down for their 12 s, so folds were few in the first 70 slots on the clock. With no held forks, and a period from 64 slots, two runs missed 18 and none of 120.

**Folds at `nice` 10 lost,** in the commit "Try holders' folds at nice 10". In three alternate runs a second of the holders' CPU cost 181, 181 and 214 ms with it, and 181, 212 and 220 without. They missed 5, 35 and 91 slots of 120, against 7, 63 and 69, as the machine's load rose. Why it gains nothing was not found.

It stands where holders share their cores with the servers that take forks. Folding at an even rate is still untried.
