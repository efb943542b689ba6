# The brief's test on 1,000 machines

## The questions

Written before any machine was borrowed. [The rehearsals](rehearsals.md) had a third of the peak on a third of the servers, and leave three things that only the whole can say:

1. Does the slot stay as it was when load and servers are both tripled? Each server has the same work, but a slot waits for the slowest of three times as many, and the relay tree is a level deeper.
2. Does anything break with 1,000 machines? A link that has been idle for 30 s stalls at that size, and a third of the validators once stalled for good after the leader lost power.
3. Do the layers return to their level after the failures, at the full peak?

The layout is twelve copies of 13 one-core holders with a spare in each zone, 64 fork servers of four cores, and 777 machines of clients. The plan had 54 fork servers. A third of them were slow in each rehearsal, which would leave twelve for 30 builders, so there are ten more.
The build is the one that the rehearsals ended with, `a0824fd9`.

We expect the default to miss 6 s, since the floor alone took 5.2 to 8.2 s on such hosts.

## Only 500 machines were to be had

With the servers running, the pool refused to go past 500 machines. We did not try to get round that. So the clients have 276 machines: one for each builder, and one for every one or two validators. The state, the servers and the load are the whole test's, but **question 2 is answered only for 500 machines.**

No machine was left for history readers, so only `neighbours` and `failures` have any: their usual 20.

## Every run, in order

All were on one cluster within an hour, which cost 816 core-hours with its set-up. No answer was wrong. The [reports](results/) of the runs that the manual does not show are kept here.

| Run | Rules | Machines | Slots | p50 / worst, s | Missed | Build / validate p50, s |
|---|---|---|---|---|---|---|
| `pipelined` | As built | 354 | 20 | 3.3 / 4.3 | 0 | 1.1 / 2.2 |
| `together`, on all 64 fork servers | As built | 224 | 20 | 7.0 / 12.5 | 9 | 2.4 / 4.7 |
| `neighbours`, the same | As built | 224 | 20 | 10.5 / 15.8 | 20 | 5.2 / 5.5 |
| The floor | | 500 | | 4.4 | | 1.6 / 2.8. The median validator took 1.7 |
| `apart` | As built | 500 | 40 | 6.7 / 13.0 | 25 | 3.0 / 3.7 |
| `transfers` | As built | 500 | 20 | 2.5 / 3.0 | 0 | 1.3 / 1.1 |
| `apart`, one slot after another | The first switches below | 500 | 50 | 7.4 / 12.1 | 43 | 2.8 / 4.5 |
| The same | The second switches | 500 to 498 | 30 | 5.9 / 6.7 | 5 | 2.3 / 3.5 |
| `apart` | New, and 36 servers for validators | 498 | 40 | 6.5 / 12.7 | 20 | 2.8 / 3.7 |
| `failures` | The same | 496 | 40 | 2.7 / 5.5 | 0 | 1.5 / 1.2 |
| `together`, on 48 fork servers | New | 220 | 20 | 6.4 / 9.1 | 2 | 2.1 / 4.1 |
| `neighbours`, the same | New | 220 | 20 | 10.8 / 15.8 | 20 | 5.7 / 5.4 |
| `apart` | New | 495 | 40 | 6.4 / 16.6 | 16 | 2.6 / 3.6 |

**Question 1: tripling both left the median slot as it was.** The rehearsals had 6.6 to 7.0 s with one slot after another. These hosts were quieter: mostly one to three of 64 servers were slow, and not a third. So the floor fitted the slot this time, and we did not. **We were wrong to expect the floor to be the reason.**

A slot needs about 6 s here, so on the clock any delay adds up until a slot is given up. That is why the worst slots are twice the median there, and only 6.7 s in the better run without a clock. The last `apart` had 20 slots in a row of 5.1 to 6.4 s. Its first twelve took 7.5 to 16.6, for a cause that we did not trace. Holders were healing throughout, and a client's machine vanished during the run.

## Where the 2 s above the floor go

| ms, in the first `apart` | The floor | Forkwood | At the holder | Look-ups | Hashing | Waiting for a core |
|---|---|---|---|---|---|---|
| A builder | 1,600 | 2,660 | 350 | 310 | 420 | 100 |
| The mean validator | 1,750 | 3,200 | 230 | About 250 | 210 | 250 |

The floor's builder includes 385 ms of pretended work, and its holders read no disk. A real holder made 19,000 reads a slot, and was a quarter busy. A validators' server was 70% busy on its four cores while they ran. Of its 9 s a slot, 2.5 were bulk work, nearly all hashing: the proof, the new roots, and the 296 points at which validators ask for paths. The tunnel took 1.5 s more. Servers that happened to have only a few validators finished them in 2.3 to 2.8 s.

A report's `network_ms` and `lookups_ms` also count the second fork that a move makes, so they are too high where forks move. The look-ups above are from slots without moves.

## The first switches

[A patch](results/large-run-switches.patch) changed a rule every 19 s. The hosts were busier in this run. Every row but the first and the last has moves turned off, and each cell has only the slots that fell wholly within a turn.

| Switch | Validation, s | Mean validator, ms | Verdict |
|---|---|---|---|
| None: moves at 1.4 times the usual transit | 3.7, 4.1, 4.5, 4.5 | 3,319 | |
| No moves | 5.1. Those that straddled a turn took 4.5 and 7.2 | 3,532 | Worse |
| A beat of 0.3 round trips, not 0.5 | 5.7 | 3,720 | Worse |
| A beat of 0.9 | 4.2, 4.3, 4.7, 4.8 | 3,170 | Tried again below |
| Leave a holder only for one twice as quick | 4.0, 4.2, 6.1 | 3,364 | Builders took 3,398 ms against about 2,800 |
| Servers do not run the published block, and leave it to their validators | 5.1, 8.7 | 4,908 | Far worse |
| They run it on one thread, to leave cores for packets | 5.3, 7.6 | 3,744 | Far worse |
| Moves at 2.2 times | 4.2, 4.4, 4.4, 5.1 | 3,334 | No better |

**Wrong guess: that moves had become the cost.** There were 520 a slot, for 430 forks. They still shorten the tail.

**Wrong guess: that running the block takes cores which the validators need.** They need its hashes more.

## The second switches

Moves were on, with 36 servers for validators.

| Switch | Slots | Builder, ms | Its wait for holders | Mean validator, ms | Its wait to leave, and in flight |
|---|---|---|---|---|---|
| None | 6 | 2,484 | 1,101 | 3,142 | 1,535 |
| A beat of 0.9, and builders always ask two copies | 6 or 7 | **2,210** | 810 | 3,005 | 1,440 |
| A beat of 1.3, two copies, and holders are left less readily | 5 or 6 | 2,570 | 1,001 | **2,911** | 1,370 |
| A beat of 0.9, and holders are left more readily | 7 | 2,397 | 1,047 | 2,967 | 1,416 |

Three rules were kept:

| Rule | Gain by itself | Cost |
|---|---|---|
| The beat is a whole round trip | 0.15 to 0.2 s for a validator. It waits a little longer to leave, and is less long in flight | Where packets are cheap it should lose about as much: [a quarter was quicker](cheaper-messages.md#the-beat) behind a delay line |
| A server whose rounds do not queue asks two copies, unless a reply has come within 0.5 ms | 0.1 to 0.3 s for a builder. **The second rehearsal had found none,** on busier hosts | About a tenth more CPU: 515 to 531 s a slot, against 458. The rule for long tails is deleted |
| A fork does not leave a sluggish server on its client's own machine | In `together`, 4,576 moves became 111. The slowest validators had been those that moved | None seen |

The second `together` also had the other two rules and fewer machines, so its 0.5 s is not that rule's alone. Its switch also kept a fork on a local server that the probe called slow, which the code does not. **In whole runs on the clock, the first two rules' gain is within the noise,** and the worst slot was no better.

The simulation's tests counted 13 messages for a lone round. Those limits now apply to a server whose rounds queue, and a lone round may send 26.

Thirty-six servers for validators were no quicker than 24 (3,138 ms against 3,199 and 3,324), and left 28 for 30 builders. That rule stayed as it was. Since no layout held the slot, the search for the least one that does was not begun.

## Failures

Two holders' machines vanished in the same second, before we had planned any fault. A third followed, and two clients' machines. Holders like them never had under 1.3 GB available, and the fullest never under 0.7, so we take it that the pool took them back. The layers rose from 84 to 134 while the fold floor waited for the two, and fell back to 79 after seven minutes. So the second `apart` ran with up to 60 more than usual.

| Seconds into the run | Fault | Slots, s |
|---|---|---|
| 40 | A fourth holder is destroyed | 3.0, 4.1, 3.1 |
| 75 | The leader loses power for 12 s | 2.6, 2.7, 2.6 |
| 120 | A validators' server freezes for 12 s | 3.0, 2.3, 2.5 |
| 160 | A zone is cut off for 20 s: 52 holders and 21 fork servers, with the new leader | 4.8, 4.5, 3.4, 3.4 |
| 180 | It comes back | **5.1, 5.5,** 4.3, 3.5 |

**A zone's return costs more than its loss.** A slot waits for every live server, and those 21 were live again while they were four blocks behind. No validator was late, so the old stall did not recur. **Question 3:** the layers stayed between 77 and 91 from then on, and ended at 80.

All 27 extents of the four holders were made up for within 19 minutes of lowering `dead_after_ms`, with only three spares and under load throughout. A one-core spare took 95 to 140 s for an extent of nullifiers. Seeding one took about 65 s on these machines.

## The checker found four stale answers, and they were the clocks

`failures` had one violation of `no_stale_answers`, and the second `neighbours` had three. In the first, a racer was told that block 379 existed 138 ms before the winner had sent it. The checker allows clocks to differ by 100 ms.

That racer had sent each of its five commits 138 to 197 ms before the others in its race. ICMP timestamps, which do not involve Forkwood, then put its clock 194 ms behind the winner's. Over all machines the offsets ran from −182 to +150 ms.

Widening the allowance would have weakened the check. So we shifted each host's events by its measured offset. Both histories then pass with the usual 100 ms, and even with 20. With 10, `failures` has one violation; its offsets were measured a quarter of an hour after the run. `deploy/load-test` now names the assumption. It would be better if the generators measured their offsets themselves.

## What is left

| Idea | Would give |
|---|---|
| Eight cores for a validators' server | Most of the 0.45 s of hashing and waiting for a core, and shorter round trips. It could not be tried, since no machine could be added |
| Let forks follow a proved block before its new roots are hashed, as on a whole state | They would follow it 0.35 s sooner. [On one machine](fast-chains.md#opening-a-proved-block-earlier) that gained nothing |
| More copies, or two cores for a holder, where clients are on the servers' machines | There five servers share a copy, and its holders were 60% busy on average. A round was in flight for 4.4 to 5.6 ms, against 3.5 apart |
| Bulk writers' rounds give way at the holders | Beside eight of them on the servers' machines, a builder waited 2.0 s for holders, against 1.1. Overlapping slots had their part in that |
| With transfers: 0.3 s pass before a server has the proof, and 0.27 s from the commit until the last server can fork | Up to 0.5 s of 2.5 |
