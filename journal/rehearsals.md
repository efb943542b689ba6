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
