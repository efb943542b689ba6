# Slow holders, and how far a round can be shortened

## Overload fed itself

On a clock, beside a holder's rebuild, one request made 194 rounds in 21 s. Three rules each turned a queue into more work:

| Rule | What a queue made of it | Now |
|---|---|---|
| A prefetch gives up after 250 ms | The request asked for the same keys again, write by write | It gives up only on holders that are down |
| A round goes to the next copy too after four round trips, at most 200 ms, counted from when it queued | Every round in a long queue went to two copies | It counts from when the holder's oldest message left, up to 1 s |
| A holder is down once it has kept a message for 250 ms | A busy holder was left out of prefetches | It must have answered nothing for 250 ms after a reply was due |

All three now judge a holder by its messages, whose number is bounded, and not by the time that a round has waited here. A test queues 256 large rounds for two seconds, and counts 256.
The long slot itself was not reproduced, before or after.

## Where a default request's time goes

One copy of 160 million leaves on 16 virtual machines, with 10 builders and 133 validators, reproduced the 9 s of 48 servers (`4e6e3b3`). In ms a request:

| | Client's network | Waiting to leave | In flight | At the holder | The rest | All |
|---|---|---|---|---|---|---|
| The proposer | 2.3 | 0 | 4.7 | 0.2 | 3.2 | 10.5 |
| The slowest validators | 5.4 | 4.7 | 6.4 | 0.4 | 2.2 | 19 |
| The floor, one validator alone | | | | | | 8.0 |
| The floor, the same 133 validators on two servers | | | | | | 13.5 |

Each machine's traffic goes through one thread, which was 55% busy on a validators' server. Our own profile there was flat: the largest item was waking threads, at 7%. So the time is the machines', and it grows with the packets.
**A lone chain of the floor takes 2.4 s, a slot has two, and nothing below shortened them.**

## What was tried

Each setting was switched from one slot to the next within a run, so that the machines' drift falls on all alike. The switches were not committed.

**How many servers take validators.** The floor gained: its median chain took 3.5 to 4.0 s on two servers, 2.4 to 3.6 s on four and 2.4 to 2.9 s on eight, there with one message in flight. The database did not. On 15 four-core machines:

| Servers | Validate, s | Build in the same slots, s | CPU a slot, s |
|---|---|---|---|
| 8 | 7.2; 6.2 | 4.0; 3.7 | 129 to 136 |
| 4 | 6.8; 6.2; 5.9 | 4.7; 3.9; 3.1 | 105 to 119 |
| 2 | 5.4; 5.5; 5.4 | 3.1; 3.1; 2.3 | 97 to 103 |

The machines sped up during that run, as the builds show, and validators took two slots to move. Relative to the build, four servers were a sixth better than two, which is within that noise. With `transfers`, eight servers took the same time as two, and a third more
CPU. So two stay. One message in flight to a holder in place of two gave 6.6 s beside 7.2, and 5.8 beside 6.2, in single slots; an [earlier run](one-round.md#one-copy-on-8-servers-200-million-leaves) found the opposite for builders.

**The nearest copy, and hedging.** Two copies of eight holders, blocks of 4,000 transactions, and three slots of each in turn:

| | Slot, s | The proposer's time in flight, s | Validate, s | CPU a slot, s |
|---|---|---|---|---|
| As it is | 4.03; 4.39; 3.95 | 0.61; 0.72; 0.60 | 2.47; 2.40; 2.43 | 49; 46; 47 |
| Always the own copy | 3.95; 4.36; 4.28 | 0.54; 0.79; 0.83 | 2.35; 2.39; 2.41 | 48; 49; 46 |
| No hedging | 4.41; 4.14; 4.34 | 0.83; 0.70; 0.85 | 2.35; 2.32; 2.16 | 46; 48; 45 |
| Both copies at once, and the first reply | 4.36; 3.86; 4.44 | 0.76; 0.47; 0.72 | 2.40; 2.51; 2.39 | 54; 55; 56 |

None differs in time by more than the choice of proposer does. Asking both costs a sixth more CPU, and was dropped. The other two stay for what they were built for, a distant zone and a frozen holder, and not for a healthy slot.

**Not built.** A validators' message carries about 15 requests, so every holder can matter to it. The round already ends when each key is proved.

## One straggler sets the pace

In one run a single holder of 16 had 41% of its time stolen, and slots took 11 to 18 s. With a second copy it could have been avoided, but holders were ranked by their reports' round trips alone, and those had just become rare. So each report period now also
compares the holders that are being read. What delays all of them alike is the asker's own load, and is taken out by the median.

That has a unit test, and was not measured alone.

The same goes for a server that takes validators. On 48 servers two of the six were on hosts that stole 50 to 100% as much time as they ran, and slots took 17 to 24 s. With the six worst machines set apart by hand they took 9.

| What a server could judge itself by | Verdict |
|---|---|
| Its requests' or rounds' times | On paper. They rise with its validators, so whichever server had them would look slow, and an idle one has no figure |
| How late its timers fire | On paper. The same |
| **Stolen time for each tick that it ran** | Kept. Every holder has a figure. It misses a slow network or a slow processor |

Each server decides for itself, against the median of the adverts, so all see one verdict. It keeps its peak with a half-life of five minutes, since less is stolen from a server that its clients have left. The thresholds come from the
runs above, and were tested with made-up counters only: no run on such hosts has had this.

At first only a spread base used the verdict. Then one of twelve servers with a whole base had half its time stolen, and its validators were late in 16 slots ([direct-reads.md](direct-reads.md)). Taking it off the list of
gathering servers would have drawn every builder to it, since builders keep to the servers that are not listed. So it stays listed, and its share of validators is zero while the rest can carry them. That too has only a unit test.

## Two messages that travel together

With two messages in flight a validator waited 0.7 of a round trip to leave, and with one hardly longer. A reply let the next message go, so two that once left together stayed together. A queue whose last message had several rounds now keeps
them half a round trip apart, and the next round or reply sends what waited. A lone builder never meets that.

This was only simulated: 67 clients, 15 holders, a round trip of 3.7 ms with jitter, and one queue in which each of the server's packets takes a fixed time. The cells are the chain's time and the messages.

| A packet takes | One in flight | Two | Six | **Two, kept apart** | Three, kept apart |
|---|---|---|---|---|---|
| Nothing | 4.25 s, 17,000 | 4.05 s, 31,000 | 3.77 s, 77,000 | 3.83 s, 25,000 | 3.67 s, 35,000 |
| 30 µs | 4.42 s | 4.32 s | 5.56 s | 4.02 s | 3.93 s |
| 50 µs | 4.68 s | 5.04 s | 8.75 s | 4.55 s | 5.25 s |

## The bare connection against gRPC

Reads went over a unary gRPC call, which is what would be left without the second transport, in two slots of the run above. The slots before and after them used the bare connection.

| | Validate, s | The slowest validators in flight, s | CPU a slot, s |
|---|---|---|---|
| gRPC | 8.1; 7.4 | 3.4; 3.0 | 171; 142 |
| Bare, just before, with one message in flight | 6.6; 5.8 | 2.3; 1.8 | 138; 106 |
| Bare, just after | 6.2; 5.9 | 2.3; 2.2 | 129; 105 |

The bare connection stays: without it a slot has 1.6 s more and 30% more CPU. gRPC stays too, for the log and for bulk, which need its flow control. A lasting gRPC stream was [measured earlier](spread-base.md#fewer-and-cheaper-messages), and cost the peers' threads half as much again under light load.
