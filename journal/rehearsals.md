# Rehearsing the slot on extents

## The first question

Written before any machine was borrowed. On one machine a round trip takes 0.1 ms, packets cost nearly nothing, and every page is in memory. So one machine cannot say:

1. Does a one-core holder with 17 GB of extents and 4 GiB of memory answer as quickly as the bare program of the study of routes, which read no disk?
2. At a third of the peak, on four copies of 13 such holders and 18 fork servers, how far is the default slot from its floor, and where does the rest go? The study's median chains on this route add up to 4.1 s, and its slowest to 5.4 to 7.9 s.

The smallest cluster that answers both is the study's own: 53 holders of one core, 18 fork servers of four, and 78 small machines for the clients. The holders start first, since each hashes its share for several minutes.

## The first rehearsal

At `8c966401`, on 149 machines with 2 billion leaves and a full window of 72. The holders seeded their shares in 4 to 5 minutes, and those of notes in 10. No answer was wrong. Each row is one run.

| A third of the peak | Slots | Slot p50 / worst, s | Build / validate p50, s |
|---|---|---|---|
| The floor: the median builder, and the slowest validator | | 5.2 | 1.6 / 3.6. The median validator took 2.1 |
| Default, one slot after another | 5 | 7.6 / 9.4 | 3.4 / 4.0 |
| Default, on the clock | 8 | 10.9 / 14.9, all missed | 5.4 / 4.2 |
| `failures`: the leader without power for 12 s, a server frozen for 12, a zone cut off for 20, a holder destroyed | 24 | 3.7 / 6.1, none missed | 2.7 / 1.0 |

So the new route alone was no quicker than the old one's 7.6 s. The chains said why, in ms:

| | Network | To leave | In flight | At the holder | Look-ups | Hashing | Waiting for a core |
|---|---|---|---|---|---|---|---|
| The proposer | 774 | 92 | 1,247 | **971** | 260 | 409 | 145 |
| The mean validator | 791 | 646 | 918 | **454** | 169 | 62 | 145 |

**A holder spent 3.3 ms on a builder's message, where 0.4 would do.** It was half busy, two thirds of that in the kernel, and read 6,000 pages a second where its leaves needed about 1,800. A holder was sized as a fork server is,
and one below 12 GiB locks nothing. So cold leaves evicted its index, each batch asked the kernel which pages were cached, and each cold page was a system call and an exit from the virtual machine. Direct reads were off
for the same reason. Their other condition, 4,096 cold pages a second, was set for eight cores, and a holder with its index locked would not have met it.

**Wrong guess: that the slowest servers would still be taking clients.** Six of the 18 had none, and each had logged that it was slow. They included the two with most stolen time. We then ran the floor three times through each server, 14 s apart.
One server took 2.8 to 3.5 s every time. The others took 1.2 to 2.8 s, except for two single runs of 3.4 and 3.8. So beyond the few bad machines, a server's speed in one slot says little about the next, and a finer ranking would gain little.

**Start the voters after the holders have been seeded.** The slow holders of notes were silent for over 30 s, so their extents had no majority, and the planner gave them to others. That was right, and mixed the trees for the rest of the run.

**Healing took 33 s for an extent of notes and 64 s for one of nullifiers,** on one core beside its reads. Seeding the same extents takes 19 and 40 s, so that is about 60% of what the hashing allows.

A mistake in our own script cost twelve minutes: the servers' machines skipped one run and joined it with the next one's workload.

## The second question

With the holders' memory mended, and their messages cheaper, what is left between the slot and its floor? Five things can be switched while the load runs, so they are compared in turn on the same machines:
direct reads, a second copy for every builder's round, the beat of the validators' rounds, short time slices for the servers' threads, and cores that never halt.

## The second rehearsal

The same layout on other machines, whose hosts were busier, with the holders' memory mended and [their messages cheaper](cheaper-messages.md). One run of 54 slots, one after another, changed a switch every 17 s.
A holder's time on a builder's message fell from 3.3 ms to 1.1, and the servers' CPU from 168 s a slot to 120. **The slot did not fall.** It took 7.8 s at the median. The floor took 8.2 s and then 5.7, just afterwards.

| Switch | Builds, s | Mean validator, ms | Verdict |
|---|---|---|---|
| None | 2.4, 2.6, 2.9, 3.1, 5.4 | 3,205 | |
| No direct reads | 2.6, 2.7, 2.9, 3.2, 4.0, 4.0 | 3,400 | The holder takes 432 ms of a build, against 352. Direct reads stay |
| Every builder's round goes to two copies | 2.3, 2.5, 2.9, 3.6, 4.3, 4.5 | 3,224 | No gain over the rule that asks twice after long tails |
| A beat of a third of the round trip, and not a half | 2.3 to 4.2, with a median of 2.8 | 3,098 | Within the noise |
| Time slices of 0.1 ms for all of a server's threads | 2.5, 2.6, 2.6, 2.8, 4.4, 7.9 | 3,214 | None |
| The fork servers' cores never halt | 5.2, 5.4, 6.2, 6.3 | 4,325 | **Far worse** |
| Nor do the holders' | 3.1, 3.5, 5.9, 6.0 | 3,698 | Worse |

**Wrong guess: that waking a halted virtual core is what makes a round trip take 3 ms, where the least is 0.65.** A busy core fares worse, presumably since its host then makes it wait its turn. On such machines, less CPU is less delay.

Other workloads, in one short run each: `pipeline=0` took 2.9 s at the median and 3.5 at worst, and transfers 2.4 and 2.9. With the generators on the servers' machines the default took 9.0 s.
There, a client whose own server is slow goes to another, and still runs on the slow machine.

The slots themselves showed two causes of the tail:

1. **A slow chain is slow in every part at once:** network, hashing, look-ups and the wait for a core. A good build took 2.3 to 2.9 s, with 520 to 750 ms on the client's network. Two in five took 3.8 to 7.9 s, with up to 2,170.
   The slowest validators took 4.85 s against a mean of 3.5, and were mostly one server's. Which server it was changed from slot to slot, so the probe's 4 to 8 s come too late.
2. **Every eighth slot has a fold,** in which all 52 holders spend a second of CPU at the same moment. Those builds took 2.5, 5.4, 4.8, 3.0, 7.2, 4.0 and 5.2 s, and no copy was quicker than another.

## Leaving a server in the middle of a block

| Option | Verdict |
|---|---|
| Rank the servers more finely between slots | A server's speed in one slot says little about the next |
| Run each fork on two servers, and take the first answer | It doubles the packets, which are what makes a server slow |
| The server says in each response that it is slow now | It would need the others' figures of the same moment, and load reports are 1 to 2 s old |
| The client compares its requests' times with its own past | Those depend on what is asked |
| **The client compares their time in transit with its own past** | Kept. It is the round trip less the time that the server reports, so it does not depend on the request. It also told better: the slowest validators had 1.7 times the mean's transit, and 1.4 times its total |

A replayable fork already had the record from which to move. It now makes the second fork beside the first, so a move that fails or comes too late costs the client nothing. A slow machine under the client looks the same, and wastes two tries.

## Folds in turn

Each busy holder now waits a random part of three fifths of the last period. A round then meets one folding holder at most, and its server can turn to another copy.
The first draft had no limit but 25 s. With a `pin_deadline_ms` of about a minute, the floor would have passed the holders that drew the longest waits, and they would have fetched all their extents again. So the leader's orders say whether there is slack.

## The third question

Do these two shorten the tail? The machines' speed changes too much between runs, so the same cluster runs the generator with and without moves, in turn.

## The third rehearsal

The same layout again. Each row is a run of 10 slots, one after another, and the first of 14. All had folds in turn. The generator without moves was the second rehearsal's.

| In order | Slot p50 / worst, s | Worst build; worst validation, s | Slowest validators, mean ms | Moves a slot, of 144 forks |
|---|---|---|---|---|
| Moves at 1.4 times the usual transit | 6.6 / 8.6 | 4.1; 5.2 | 3,828 | 152 |
| No moves | 7.1 / 10.5 | 5.7; 4.8 | 4,021 | 0 |
| Moves at 1.4 | 7.0 / 8.0 | 4.2; 4.4 | 3,860 | 117 |
| No moves | 8.1 / 10.1 | 3.8; 6.8 | 5,254 | 0 |
| Moves at 1.75 | 7.1 / 8.6 | 4.0; 4.8 | 4,115 | 58 |

So moves took about 2 s off the worst slot, and 0.5 to 1 s off the median, for 1% more of the servers' CPU. That is two pairs, on machines whose floor went from 7.2 s to 5.2 within 13 s.

**Wrong guess: that only the forks of a bad server would move.** Nearly every fork moves once. A run of 32 is that noisy, and validators' first runs meet the published block's traffic. The threshold stayed, since the higher one was no better and a move costs little.

Folds in turn were not switched off in this cluster, so their gain is not measured alone. Without moves, the worst of 20 builds took 5.7 s and the next 4.1. In the second rehearsal, five of seven slots with a fold had builds of 4 s or more.

**The builders were left with too few servers.** A sound server stands in for each of the validators' that is slow, so the builders lose one for every slow server of either kind. With six of 18 out of use they had five. After the run with failures they had two,
eight builders shared one, and a pipelined build took 4.7 s where the second rehearsal's took 1.2. A builder now also tries the validators' servers, which are mostly idle while it builds. That came after the cluster was given back.

One holder's machine was lost during the last two runs, with no fault of ours aimed at it. It was in the zone that had been cut off. It may have been taken back or have run out of memory, and its log went with it. A holder locks 1.7 to 2.2 GB of its 4, so watch that.

## What is left

The default slot is about 1 s over the clock at the median, and the floor is as long on these hosts. The mean validator spends 2.5 of its 3.1 s on two round trips a request, which take 3.4 and 4.0 ms under load. On an idle server the first takes 1 to 1.5 ms.

| Idea | Would give |
|---|---|
| Fewer holders in a copy, on larger disks. Each beat sends a packet to every holder, and a server's packets seem to be what lengthens its round trips | The study of routes measured 2.2 s against 3.6 for builders, with 7 holders against 15 |
| Pass the layers only through servers without validators. They cross the validators' servers in their first 0.4 s | Perhaps 0.15 s |
| Clients that read the holders themselves | The best tail of that study, but it needs key ranges |
| With transfers: upload the block's 2.5 MB sooner, and stage the layer sooner. `forkable` waits 0.2 s for it | 0.4 s of 2.1 |
