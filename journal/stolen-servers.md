# The last validators, and the servers that make them last

## The problem

[At the full peak](where-the-time-goes-2.md) the slot's second half took 3.43 s, and the mean validator 2.74. The first slot of a run took 8 to 14 s. We read the samples of that run again.

| Question | What the samples say |
|---|---|
| Who is last | Whole servers. The validators' times differ by 0.27 s between servers in a slot, and by 0.12 within one, as standard deviations |
| The same servers each time | Half so. A server's excess in one slot correlates with that in the next by 0.46, and with that four slots later by 0.3 to 0.4 |
| What a choice by past times could gain | Keeping only the 16 best of 25 servers, by their earlier slots, takes 0.13 s off the 99th percentile. Keeping 8 takes 0.13 to 0.26. Both leave out the added load |
| Are the last servers the fullest | No, the emptiest. A server that has just stopped counting as slow is not crowded, so forks that leave elsewhere go to it |
| Do moves help | Half of the six last validators of each slot had moved, from one slow server to another |
| Could a late request be repeated | The typical request takes 7.1 ms, the mean one 7.7, and the slowest 1% 23. A repeat after 10 ms would answer at 17, so it would save about 0.07 s a chain. A slow server makes *every* request 2 or 3 ms longer |
| Is the nearest server worth finding | A pair of client and server that stay together keep an offset of about 0.065 s a chain. That is all that there is to choose |

**Wrong guess: that the first slot waited for cold tunnels.** A first packet took 21 ms at the median and 64 at worst, and builders were no slower in the first slot than later. In the one that took 11.3 s, 23 of 25 servers had finished after 4.5 s. The other two had 40 to 50% stolen, and kept about 37 validators to the end.
A fork left a sluggish server only when its client knew what was *usual*, which took 256 requests. So a new client never moved in its first block.
A smaller part was a rush: the median first fork took 0.3 to 0.6 s to open, against 6 ms in the next slot. Each client began to time eight servers with that fork, which is 3,200 handshakes at once, with peers that it had never sent to.

## The questions for separate machines

Written before any was borrowed. One machine has no hosts that stall independently, and its packets are cheap.

1. What does the first answer of two servers gain, for the mean validator and for the last, and what does it cost in CPU?
2. How much of that is left if only the validators that have fallen behind race?
3. Do a shorter beat, no beat, or two copies for every round pay where packets are dear? [All were only simulated.](the-beat.md#what-lost)

## What they showed

135 validators on 60 machines had nine servers of eight cores, and three copies of 13 holders, which is the peak's load for each. There was one builder, and 125 million leaves, so holders read no disk. The machines were virtual, on shared hosts, and talked through tunnels.
One build without LTO changed the clients' rule with a period of four slots, and the servers' with one of five. Cells are means in ms, over 40 slots of one run. No answer was wrong. The switches are in the commit "Race a lagging validator's fork on a second server, behind switches".

| Rounds, in 8 slots of each | The slot's second half (range) | Mean validator | Its way to the server | To leave | In flight | Servers' CPU, s |
|---|---|---|---|---|---|---|
| As they are: a beat at 0.75 of the load | 3,126 (2,897 to 3,372) | 2,303 | 890 | 255 | 900 | 82 |
| At 0.4 | 3,173 (2,651 to 3,774) | 2,379 | 951 | 209 | 957 | 85 |
| At 1.1 | 3,004 (2,752 to 3,640) | 2,276 | 863 | 277 | 881 | 83 |
| No beat, and 16 messages in flight | 3,668 (3,219 to 4,064) | 2,933 | 1,253 | 60 | 1,339 | 99 |
| Every round to two copies | 3,888 (3,007 to 4,801) | 2,815 | 1,162 | 318 | 1,063 | 102 |

**The wait to leave is not waste.** To save 0.2 s of it costs 0.8 s elsewhere, and nearly half of that is on the *client's* hop, so the queue is the server's own way to the network. From 0.4 to 1.1 the differences are within the noise, and the beat stays as it is.

A *twin* was a second fork on another server. Each call went to both, and the first answer won.

| Clients, in 10 slots of each | The slot's second half (range) | Mean validator | Servers' CPU, s |
|---|---|---|---|
| As they are | 3,194 (2,842 to 3,892) | 2,477 | 84 |
| A twin while the fork is behind 1.05 times its client's usual pace | 3,400 (2,651 to 3,994) | 2,578 | 93 |
| The same, behind 0.97 times | 3,323 (2,809 to 4,258) | 2,535 | 90 |
| A twin from the start | 3,571 (2,752 to 4,801) | 2,575 | 93 |

**Twins lost, and were removed.** On four full cores of one machine they lost too, by 0.3 s of 1.8. We believe that the prototype failed just those who needed it, for three reasons that we read from its code and did not count:

- It raced only writes that the server already knew. A validator that is alone on a slow server is the first to send each.
- A server with four busy forks a core refused twins, and the quick servers were the ones that full.
- So twins went to the slow servers, which had room.

A mended one was not tried. It would have to gain more than its packets cost.

**What the run did show is how much servers differ.** Three had 2 or 3% stolen, and ran 18 to 42 validators each, typically in 1.6 to 2.4 s. Six had 12 to 16%, and often took over 3 s for one or two. The probe called those slow seven times in all, since with six of nine the median is slow too.
And a quick server that is over its share sends validators away, to those that have room.

## The rules now

1. **Validators avoid the servers from which time is stolen.** Each server reports its stolen time over its busy time, for about the last 10 s. One that is 15 points over the lower quartile, and at twice that, tells readers that it is slow. Half of the servers always stay, with a core for four validators.
   It uses the header and the list that clients already obey, so it reaches Rust, Python, TypeScript and the released clients. A validator that may publish is only told that the server is crowded.
2. **A new client compares its server with another once,** after 32 requests, if a transit takes over 2 ms. It moves by [the usual rule](moves.md). Rust and Python only.
3. **A client that says that it validates dials and times its servers at once,** and sends to them every few seconds. Rust and Python keep two ready, and TypeScript one.

| What predicts a server's time in the next slot | Correlation, in four runs | Verdict |
|---|---|---|
| The probe | 0.06 to 0.21 | It finds only the worst machines |
| Its validators' times in the last slot | 0.46 and 0.48, in two runs | Only validators can find a recovery, and they are then the last |
| Stolen time | 0.38 to 0.58 | It falls when the validators leave, so they would come back |
| **Stolen over busy time** | 0.31 to 0.43 | Kept. It does not fall with the load. Each percent adds about 20 µs to a request |

Servers' links to their holders got no rule. They are dropped after 60 s without use, but builders lost nothing in a first slot.

## What rule 1 should gain

**None of the three rules has run on separate machines,** and the generator uses rule 3 only for validators that race, or for over 1,000. We replayed rule 1 on the recorded samples, and left out the validators of the servers that it would have avoided. That ignores their load on the rest. Within the quiet servers, a slot with more validators was no slower, but validators also go to a server because it is quick.

| Run | Servers avoided | Validators displaced | Mean validator, ms | 99th percentile, ms, as the mean of the slots |
|---|---|---|---|---|
| Full peak, 8 slots | 11.5 of 27 | 24% | 2,736 → 2,685 | 3,404 → 3,331 |
| The same on the clock, 15 slots | 12.7 | 23% | 2,944 → 2,895 | 3,757 → 3,678 |
| The neighbours, 6 slots | 12.3 | 22% | 3,082 → 3,004 | 4,380 → **4,462** |
| Nine servers, 15 slots | 4.0 of 9 | 19% | 2,483 → 2,414 | 3,457 → 3,183 |
| The same, 40 slots | 3.9 | 24% | 2,541 → 2,461 | 3,364 → 3,260 |

So expect 0.1 s of the tail's 0.7. Both servers that made the first slot take 11 s would have been avoided before it began. At the full peak about two servers a slot would enter the list and two leave it, which costs their validators a second opening.

## What stands

- **Half of a server's excess begins within the slot,** and nothing predicts it. Only a move or a twin can answer that, and neither has been seen to pay.
- Rule 1 does nothing where the system reports no stolen time, or where all servers suffer alike.
- A round still sends a packet to nearly every holder of a copy. Fewer would need an index that says which holder has a key's low leaf, at about a byte a key on every fork server.
