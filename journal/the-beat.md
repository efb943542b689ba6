# A beat that follows its clients, and holders that are chosen by their tails

## The problem

A validator makes 296 requests in series, each with a round to the holders, and a slot ends with its last validators. At a third of the peak they waited 0.34 s to leave and 1.0 s for replies.
[At the full peak on busy hosts](where-the-time-goes.md) that was 0.66 and 2.1 s, where the wire needs 1.0. Three rules were behind it:

| Rule | What it did |
|---|---|
| [Rounds left on a timer](cheaper-messages.md#the-beat), a round trip apart | Each waited for half of that, the slowest validator's too |
| Another copy was asked after four of *that holder's* round trips | A stall held up four beats, and a holder that was often late was excused by its own mean |
| [A holder was left](quickest-copy.md) if its median was a fifth and 0.5 ms over another's | A bad disk spares most replies. The 24 worst of 117 holders kept 15% of the reads, and made 90% of the waiting for disks |

## The rules now

1. **A beat leaves when three quarters as many rounds wait as are in flight on average,** or after half a flight. Clients that were answered together come back together, so it falls into step with them. Below 3.25 in flight nothing waits.
2. **The two slowest busy clients never wait.** Only their time is the slot's. The others travel with them.
3. **A reply is late among the slowest tenth of all holders' replies,** and at 1.5 times its holder's median at the earliest. Its rounds then go to another copy at once, and so do new ones. The tenth bounds the extra load, also when the asker itself is what stalls.
4. **Holders are compared by their mean,** in which no reply counts for more than four medians. Four other copies compete, by a tenth and 0.15 ms.
5. **A large message is judged beside the other holders' large messages.** A holder that takes twice the limit gets no large round for 20 s. Before, a server that sent only long lists never left a holder.

## How it was measured

[`results/beat/`](results/beat/) has both tools. `sim.rs` simulates 405 validators, 27 servers and nine copies of 13 holders, with a queue for each machine's packets, stalls and bad disks. Its *storm* was set from the full run's stolen time and disks. With the old rules it gives 0.50 s to leave and 2.0 s in flight, against the real 0.66 and 2.1.
It has its own copy of the rules, and no cost but packets.

`all.sh` runs real processes behind a delay line with jitter and stalls, on 32 quiet cores, and `switches.patch` changes the rules slot by slot. It applies to the commit "Let the rig of the beats have bad disks, and no delay".
The table below is from the commit "Keep the lints off a rig of the journal": one server of three cores, 16 validators of which two are on a bad link, and two copies of 13 holders. Cells are medians of five to seven slots, in ms. The runs ended before their audits.

| Each row adds to the one above | Mean validator | The last (range) | To leave | In flight | Messages a request |
|---|---|---|---|---|---|
| The old rules | 2,747 | 2,984 (2,915 to 3,441) | 510 | 1,157 | 4.5 |
| Rule 1, at 0.6 of the load | 2,478 | 2,751 (2,616 to 2,820) | 270 | 1,119 | 4.9 |
| Rule 2 | 2,422 | 2,560 (2,535 to 2,633) | 242 | 1,082 | 5.4 |
| *The same, in a second cluster* | 2,476 | 2,607 (2,472 to 3,215) | 242 | 1,107 | 5.3 |
| Rule 3, with a twentieth | 2,347 | 2,469 (2,395 to 2,713) | 224 | 1,049 | 5.4 |
| The margin of rule 4 | **2,328** | **2,480** (2,394 to 2,744) | 220 | 1,018 | 5.3 |

| Beside those | Mean validator | The last | To leave | In flight | Messages a request |
|---|---|---|---|---|---|
| Rules 1 and 2 at 0.9 of the load | 2,468 | 2,551 (2,458 to 2,827) | 282 | 1,112 | 4.8 |
| No beat at all, with the old choice of holders | 2,463 | 2,709 (2,615 to 2,793) | 288 | 1,032 | 8.6 |
| The margin without rule 3 | 2,324 | 2,462 (2,355 to 2,691) | 229 | 1,041 | 5.2 |
| All, and every round to two copies | 2,280 | 2,403 (2,310 to 2,783) | 226 | 893 | 8.8 |

So the last validator gains 0.5 s: about 0.23 by rule 1, 0.19 by rule 2, and 0.14 by either rule 3 or the margin, which do not add up with only two copies. The builder's time did not change beyond its noise.
The kept share of 0.75 lies between the two that were timed. **Messages did not fall: they rose by a tenth to a fifth,** mostly for rule 2.

**Beside divergent validators,** 15% of them from a tenth of the block on, the old rules took 3,324 ms for the mean and 4,823 (3,962 to 4,976) for the last. Rule 1 took 3,017 and 4,457, and all rules 3,053 and 4,504 (3,954 to 5,184).
The prototype that waited for half of the *clients* lost there, since it waited for those that came late. Rule 1 counts rounds, and never waits long.

**With the rules as kept,** but for the exception below, and blocks of half the size. On the left are three copies on stormy hosts, a fifth with bad disks, in 11 or 12 slots of each. On the right are 150 validators with no delay line, on eight cores that are full, in about 20 slots of each.

| Each row adds to the one above | Storm: mean; last (worst) | Messages | Full cores: mean; last (worst) | Messages | Fork servers' CPU, s |
|---|---|---|---|---|---|
| The old rules | 1,627; 1,771 (2,402) | 4.6 | 2,224; 2,405 (3,261) | 1.5 | 13.5 |
| Rules 1 and 2 | 1,495; 1,610 (1,846) | 5.2 | 2,179; 2,348 (3,347) | 1.5 | 13.3 |
| Rule 3 | 1,330; 1,388 (2,499) | 5.5 | | | |
| The margin | 1,291; 1,355 (2,212) | 5.6 | | | |
| The mean | **1,286; 1,341** (2,832) | 5.6 | **2,344; 2,547** (3,784) | 1.8 | 14.0 |

The storm's medians fall by a quarter. Its worst slots did not, and we did not trace them. The builder gained nothing, since it already asks two copies.

**Wrong guess: that a tenth of late replies costs nothing.** Where the holders share the server's full cores, rules 3 and 4 lost 8%. So a holder that has answered within 0.6 ms in the last 10 s keeps the old wait of four round trips, and is left only for one that is twice as quick. **That exception was not timed.** It also applies on a very quick network.

**Simulated,** as mean and 99th percentile in ms. A packet takes 30 µs in the storm, and 40 otherwise.

| Each row adds to the one above | Storm | Messages | Calm | Messages |
|---|---|---|---|---|
| The old rules | 3,657; 4,535 | 3.7 | 3,065; 3,412 | 3.0 |
| Rule 1 | 3,472; 4,513 | 3.6 | 2,656; 3,052 | 3.1 |
| Rule 2 | 3,429; 4,462 | 4.3 | 2,640; 3,052 | 3.7 |
| Rule 3 | **2,875; 3,631** | 4.1 | 2,590; 3,000 | 3.7 |
| The margin | 2,827; 3,543 | 4.0 | 2,541; 2,980 | 3.7 |
| The mean | 2,798; 3,442 | 4.0 | 2,514; 2,946 | 3.7 |
| Four rivals | 2,721; 3,553 | 4.1 | 2,512; 2,978 | 3.7 |

Each is two draws of machines, so the percentile moves by about 0.1 s by chance. In a storm rule 3 is most of the gain. Rule 2 shows nothing there, where whole servers set the tail. On nine servers with cheap packets it gave 0.2 s.

## What lost

| Option | Verdict |
|---|---|
| No beat | Four messages in flight then make the queue, as above. Simulated without that limit, it is the best at 10 µs a packet, by 0.1 s for the mean and nothing for the last. At 30 µs it loses 1.0 and 1.4 s |
| Every round to two copies | 0.05 to 0.08 s where packets are cheap, for two thirds more messages. Simulated, it loses 0.06 s in the storm and 0.4 in the calm. It stays for servers with under two rounds in flight |
| Two copies only for holders with a long tail, or only for the laggards | Simulated: nothing, and a loss of 0.1 s |
| Predict each client's return, and leave unless one is about to come | Simulated: 0.05 s better with 15 clients, and 0.15 worse with 45 |
| Count the busy clients, and leave at a third | Simulated: as good. But one connection with many forks would never share, and readers on a clock would make a builder wait |
| Take as laggards those that have made the fewest rounds | Simulated: a third more messages. A fork that has just moved would always look last |
| Learn the flight from every reply | On paper. A distant second copy would look like load, and make a lone builder wait |

**Wrong guess: that fewer messages and less waiting could both be had.** With all clients in two cohorts there are 1.9 messages a request, but each cohort waits for its slowest member, and the simulated chain is 0.5 s longer than on the timer.

## What is left

- The roofline of the rig is 592 round trips of 2.2 ms, or 1.3 s. Of the other 1.0 s, 0.2 is the wait to leave and sending, 0.6 is stalls and the latest of seven replies, and 0.2 is work and the block's opening.
- **No second copy hides the stalls of the validator's own server or machine.** They are most of what the storm still costs.
- Readers on a clock can take the laggards' two places. That costs only rule 2's gain.
- Where all holders have the same tail, servers wander among the copies at no cost in time. A holder that has recovered is taken back after some seconds, and not at once.
- Rule 5 has a test and no timing. None of this has run on separate machines.

## One request's CPU has no peak

A validators' server with 32 validators took about 480 µs a request on a busy machine, with some 9 system calls and 1.8 context switches. The kernel had 24% of that, hashing 11, the forks' code 8, the allocator 6, tokio 5, and TLS with HTTP/2 4.
**The session, the transport and admission together had 2.8%,** and choosing holders and the beat 2. No function outside the kernel and the hash had 3%. The client is alike: 30% kernel, and the client's and the protocol's own code 13%.
So nothing was changed there. Only fewer messages or fewer intermediate states would move it.
