# Overload ends with its cause

## The problem

Builders [leave a late block a whole period](building-through-a-view.md#overload), but nobody had shown that slots at 80% of their period are on time again within the backlog and two. A slot starts at most one period late, so the backlog is at most five slots.

A model in which the rounds at work share the servers kept that promise after a slowing, and broke it after a long stall. Every slot that opens during the stall builds on the same tip. With k of them, and one more each period, the first needs about 1.2 k periods.

| Rule | In the model |
|---|---|
| No wait | Some causes never end |
| A period from the last start | 8 missed after a stall of six periods, and more after longer ones |
| A period for each undecided slot | Some never end, since the waits outgrow the slots' own timeout |
| Drop the older build | Not tried: a chain whose slots all overrun would make no block |
| **One build at a time, skip the slots that end meanwhile, and count the period from the end of a build that overran** | At most 7, in all 192 cases of the test |

The rule needs no call beyond `tip_after`, which all three clients have. It is in their guide, and the generator follows it. The test in `worker/late.rs` runs the generator's rule on that model, with no clock.

## On real processes

2,000 skewed transfers, 3 builders and 40 validators, with nine servers on one virtual machine of eight cores. The period came from five slots, back to back. These are the slots missed in a row once the cause had gone:

| Cause | New rule | Old rule |
|---|---|---|
| Eight slowed slots | 0; 1; 0 | |
| A stop of 3 periods | 4; **12; 20** | |
| A stop of 20 periods | 0; 5; **37** | 6; 4 |

**The bold runs were all on one machine, whose speed drifted.** Their controls, which are new runs with no cause at all, then missed 6, 15 and 15 of 15, so the load was no longer at 80%. On the other machine every run kept the promise, though single slots and one control were missed later with no cause. After the long stop the new rule made all 37 blocks in both of its runs there, and the old one 34.

So the promise held wherever the machine did, but that is three runs of a stop, and the old rule also recovered in time. **Wrong guess:** that the model's pile-up would show in full. A stall of 5 s makes many builds fail and start again.

## On a quiet machine

cd8b2a00 (0.5.0) and 2a93fe23 ran in turn, three times each, built without LTO. They had 3 builders, 40 validators and 2,000 skewed transfers, with three voters, six holders and the generator on eight cores of an otherwise idle machine without IFMA. Each run took its period from five slots back to back, over 0.8. All servers were slowed for eight slots, so that a slot needed 1.15 periods, and later stopped for three.

**The promise is [not kept](bugs/slots-stay-late-after-overload.md).** The new commit broke it in both runs that gave figures, and the old one kept it in its one.

| Commit | Period, ms | Missed of 24 after the slowing | Of 20 after the stop | Servers' CPU, s a slot: before; after the slowing; after the stop |
|---|---|---|---|---|
| Old | 928 | Cut off | | |
| New | 534 | **23** | **16** | 2.9; 3.8; 3.3 |
| Old | 985 | Cut off | | |
| New | 728 | Cut off | | |
| Old | 764 | 0 | 1 | 3.9; 4.0; 4.0 |
| New | 600 | **12:** the first three, and nine more after five on time | 2 | 2.7; 4.3; 3.0 |

**Wrong guess:** that 85 s a run would do. That limit cut off three runs, and the control and the count of wrong answers of all six. So a drift of the machine is not ruled out, though its host held back under 1% of the CPU in the three runs with figures, and next to none in the last two.

The two commits did not face the same test. Back to back, the new one took 427, 583 and 480 ms a slot and the old one 743, 788 and 611, so the new one had the shorter periods. At the old one's 764 ms it was not tried.

**The rise in CPU [comes with no slowing too](bugs/slots-stay-late-after-overload.md#the-cpu-is-the-holders-folds).** It is the holders' folds, which five slots are too few to measure. So these periods may have been shorter than 80% allows.

## With a period that covers the folds

cd8b2a00 (old) and 3af9eeee (new) ran in turn with the same load, cluster and faults, built without LTO, on eight cores of an idle AMD EPYC machine without IFMA. The host held back next to no CPU. Each run took its period from the mean of the last 24 of 48 slots back to back, over 0.8. Its control is the 24 slots on the clock before the slowing. All six runs ended, and none gave a wrong answer.

**The promise is still not kept.** It allows seven missed slots in a row. The new commit missed 24 and 8 in its first run, came back in time but fell late again in its second, and kept the promise cleanly only in its third.

| Commit | Period, ms | Worst slot back to back, ms | Missed of 24 in the control | After the slowing: in a row; of 24 | After the stop: in a row; of 20 | Servers' CPU, s a slot: back to back; control; after the slowing |
|---|---|---|---|---|---|---|
| Old | 657 | 683 | 1 | 7; **23** | 7; **18** | 3.7; 3.9; 4.8 |
| New | 558 | 519 | **The last 7** | **24; 24** | **8**; 8 | 3.3; 3.5; 4.0 |
| Old | 681 | 672 | **The last 8** | 3; 3 | 1; 8 | 3.9; 4.0; 4.3 |
| New | 570 | 563 | 0 | 5; **11** | 2; 7 | 3.4; 3.4; 3.9 |
| Old | 693 | 677 | 1 | 2; 3 | 3; 7 | 3.9; 4.3; 4.4 |
| New | 593 | 588 | 1 | 1; 1 | 2; 2 | 3.5; 3.4; 3.6 |

Both commits also fall late with no cause, and each had one run that stayed late. So these runs show neither a regression nor a gain from the rule, though the new commit faced periods that were 15% shorter. [The bug's entry](bugs/slots-stay-late-after-overload.md#with-a-fair-period) says what is left of the cause.
