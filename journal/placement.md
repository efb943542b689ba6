# Where forks go

## The problem

Builders share no work, so the server with the most of them sets the build time. All 30 open their forks in the same
instant, from separate processes, so any load figure that a client fetches first is stale when it is used.

## Options

Five servers limited to the given cores, 30 new clients opening at once, 20 trials. The figure is the forks on the fullest
server, as mean and worst; 6 is perfect.

| Cores a server | 8 | 6 | 2 |
|---|---|---|---|
| At random (drawn, not run) | 8.8, 11 | 9.1, 12 | 9.2, 11 |
| Ask three servers for an idle core, else take the least busy (commit e7ae865) | 7.9, 8 | 7.2, 8 | 9.3, 13 |
| The same, but then go on with a limit a quarter above the last load seen | 7.9, 8 | 6.5, 8 | 7.5, 8 |

With 8 cores, 8 forks on a server is no fault: each has a core.

The guess that "the least busy of three" would do once no core is idle was wrong. It did worse than chance, since the
refused clients all held the same old figures. What works is a limit that the server checks as it counts the fork.

It costs up to seven round trips, so only builders do it. A client counts as one unless the server already knew most of its
last fork's writes. Validators stay with a favourite, and each has its own next choice, which scatters the clients of a dead server.

## When every core is busy

With validators that share nothing, the fullest or slowest server sets the slot's time. In a simulation of offers that race, the
rule above left 6.0 forks on the fullest of 40 two-core servers, where 4 is perfect. Raising the limit after every second refusal,
to an eighth above the lower load seen, over eight servers, left 5.0 for the same 2.8 offers a fork (`7cb867d`). Three refusals a
step did better on five servers and no better on 40, for a quarter more round trips.

**Wrong guess: that even counts are even load.** On 20 virtual machines of one kind, each got the same number of forks to within 5%,
and an execution cost from 1.1 to 2.0 s of CPU, depending on the machine. The time of a hash, sampled while forks are at work,
tracked that: about 930 ns on the machines that needed 1.2 s, and 1,600 to 1,700 ns on those that needed 1.7 to 2.1 s. A server now weighs its
forks by it (`e4fdab0`). On the same 40 machines, median slots:

| Executions | Counted | Weighed |
|---|---|---|
| 120 | 6.13 s | 6.09 s |
| 160 | 7.85 s | 7.27 s |

So it helps once a server has enough forks for one more or fewer to be a small step, and it did not move the load that fits in 6 s.
Moving a fork in mid-slot would do the rest, and was not built.

**Held forks looked busy.** With `pace = "flat"`, one build in four took 3 s in place of 1.5, and none did on the clock. A fork
counted as at work for a second after its last use, so the last slot's held forks, 28 to a server, swamped the 6 builders. A late
slot would have done the same to the next. A fork now stops counting when a request ends by asking for its roots (`68f67e3`).

**Nothing else was worth landing.** We simulated racing offers on two-core servers whose executions take 1.1 to 2.1 s, with 7% of error in
the measured speed. The figure is the executions that fit in 4 s, at the median of 600 draws of 5 servers and 120 of 40.

| Rule | 5 servers | 40 servers | Of linear | Offers a fork, on 40 |
|---|---|---|---|---|
| As it is | 22.0 | 148 | 84% | 5.1 |
| Four refusals a step, over 16 servers | 22.4 | 158 | 88% | 11.8 |
| The limit rises by the least possible | 21.0 | 145 | 86% | 6.4 |
| Start from the last slot's limit, known exactly | 21.5 | 139 | 81% | 1.4 |
| The same, with eight refusals a step over 16 servers | 22.8 | 157 | 86% | 1.7 |
| As it is, with speeds known exactly | 22.5 | 156 | 86% | 5.3 |
| One central placer | 22.8 | 169 | 92% | |
| The same, with speeds known exactly | 23.9 | 188 | 98% | |

No rule that clients can follow alone gains over 7%, which is less than one set of machines differs from the next. The simulation also gives
84% where the machines gave 62 to 77%, so it lacks part of the cause. We suspect the rest of the slot, the wait for every server to have
the block, but did not measure it.

## Evening out validators

Simulated, for 400 validators on 24 servers: the fullest server's load over the mean, each against its capacity, in 60 draws.

| Favourite | Servers alike | Half have 4 cores, half 8 | And speeds differ by up to 1.9 times |
|---|---|---|---|
| Uniformly random | 1.50 | 2.14 | 2.39 |
| In proportion to cores (`b23e21d`) | 1.47 | 1.57 | 1.78 |
| And a server sends away what is over 110% of its share by cores: after 1 slot, after 7 | 1.27, 1.14 | 1.27, 1.17 | 1.57, 1.50 |
| The same, by cores and speed | 1.26, 1.14 | 1.29, 1.17 | 1.36, 1.19 |

The last moves about 50 validators in all, and adds no round trip. Speed goes into the shares and not into the draw, because a server samples it only under load.

**Wrong guess: that real validators were placed at random.** A new client counts as a builder, so its first fork goes by load, and it
stays there. On 24 real servers the fullest had 1.2 times the mean, with or without sending any away. What was really missing is that
they never left: 8 servers that came late had still not relieved the fullest after ten slots (1.68). Now it goes 1.56, 1.50, 1.32, 1.20, 1.14.

The first version counted a client for 60 s after its last fork. Each slot the first validator on a server is taken for a builder and may
move, so the servers counted 528 of 400, and the shares were a third too large. A client now counts until it misses a slot.

## Near against even

On five servers and six machines of clients, one server had 1 of the 400 validators and the others 89 to 100. Idle round trips between those machines were 1.1 to 3.2 ms. But each client had timed its three handshakes
in a row, in the rush of its first slot, and then left its favourite for whichever server had seemed a quarter nearer. Crowding could not mend that, since four servers at 120% of their share hold all of the fifth's,
and a crowded server counted as only half as far again.

| Option | Verdict |
|---|---|
| Nearest first, corrected by crowding | By reasoning it takes a slot for each move, so the first few slots are the uneven ones, and they are the tail |
| Servers shed validators by how long they took | It would follow unlike machines too, but far clients would make a healthy server look slow. Not built |
| **Stay where there was room, unless that is over twice the least round trip and 2 ms** | Kept, with shares of 105% and six samples that are spread over some seconds |

Under load a validator's request took 4.6 to 5.6 ms where the idle round trip was about 2.4, so the queue is worth more than the difference between two servers of one site. The report's `placement` now shows who went where.
On the next set of machines each server had 76 to 85 validators and 5.8 to 6.3 builders a slot.

**Even counts are still not even times.** There a build took 1.9 s on one server and 3.3 s on another, and a validation 1.4 and 2.3 s, in the order of the time that their hosts stole. Shares that follow each server's
recent times are the next thing to try. Weights by hash speed no longer exist.

**Crowding, alone.** Five local servers and 200 validators, so 40 each is even. A build that was not committed never called itself crowded. The figure is the mean over 30 slots of one server's validators, in three runs:

| That server | With crowding | Without |
|---|---|---|
| Starts after the validators have chosen | 26; 29; 24 | 0; 2; 1 |
| Is killed, and back after 4 s | 35; 37; 31 | 30; 29; 36 |

After a restart its old clients mostly come back by themselves. A server that is new gets no validator without crowding, so it stays. The machine was overloaded in one pair of each row, which missed most of its slots.

## Gathering validators on a spread base

Each server that takes validators sends every holder of its copy a stream of messages, and messages cost where queries hardly do. With no database behind them, 134 validators on 2 of a copy's 15 servers
took 2.7 to 3.0 s and 20 s of CPU, and on all 15 took 3.5 to 3.9 s and 65 to 78 s. The rule below is tested on local processes; its gain in the product was not measured alone.

| Option | Verdict |
|---|---|
| The operator sets `takes_clients` | Builders need those servers, and nothing spreads out after a failure |
| The leader assigns servers in the log | A stored format, for a hint |
| Each server decides for itself and advertises it | At a start each knows only itself, so all gather, and the news takes another round of gossip |
| **Every server works it out from the same adverts** | No new state. A server that has validators keeps them until the others would be under 75% full, which is the hysteresis |

A client was taken for a builder whenever its writes were not known. With gathering that never heals: the first validator on a server is sent to an empty one, where it is first again. So there a reader is a validator
unless it says otherwise, and the caller's word always stands. A validator that held its last fork also alternated between two servers, as it went where it had fewest, and was counted on both. It now stays until it has four.

**Nearness** is the least of six TCP handshakes. A ping over HTTP/2 would need a TLS connection to each candidate, and would measure the server's queue. A crowded server comes after the others
within reach, and not last, or a client would leave its region to escape a crowd.

**Weighing by hash speed is gone.** It gained 7% at one load on 40 machines and did not move the load that fits (above), for a benchmark in every server ten times a second. That was not measured again, since
it needs unlike machines. Crowding stays, as it is now what moves validators.

## Gathering when fork servers are not holders

With bare messages, 134 validators took 3.4 to 3.8 s on two servers of one copy, and 4.1 to 4.4 s on sixteen. Over four copies they took 1.9 to 2.3 s on eight servers, and 1.7 to 2.2 s on sixteen.
So a copy wants two to four busy fork servers. The options were weighed on paper, and the rule's gain in the product is not measured.

| Option | Verdict |
|---|---|
| A server for every 17 validators | The count is zero at a start, so the first slots would put 400 validators on two servers |
| A fixed share of all servers | It ignores the copies: half of 60 servers on three copies is the worst case above |
| **A third of each copy's servers, from two to four, if builders keep half of all** | Kept. It does not follow the demand, so it needs no hysteresis |

In a smaller cluster every server takes both kinds. Builders and validators work at different times of a slot, so to part them would idle half of the cores in each. Such a cluster has under four servers a copy
anyway. Whole bases count as twelve copies, so they part from 48 servers on. The price is that more validators no longer bring more servers in: that takes more copies.

**A server on the client's machine** saves a round trip a request. With bare messages a builder's chain fell from 2.0 s to 1.3. The least round trip would find it only after some forks, and only if it were among the eight that are timed.
A machine id in the list of servers would differ between containers, or be the same in cloned images. So the client asks whether a server's address is one of its own, which needs no packet.

## What servers know of each other

A new client must learn from any one server which others take no clients. In the log, that would change the stored position's format,
and could not carry counts that change every slot. Asking every server costs the connections that the setting is meant to save. So each server
swaps a table of adverts once a second with its relay, or with the other voters. The price is that a server which has just started knows only itself,
so a client that gets such a list asks again after a second.

## A server that lags

A fork on a server that was cut off, or catching up, waited up to 5 s there, and again each time that its client came back.

| Option | Verdict |
|---|---|
| Refuse when over two entries behind | Thirty racing commits are thirty entries, and a server that is cut off cannot count |
| Always refuse while behind | If all are behind, nobody is served |
| The client tries a second server beside the first | Every client pays the delay on each return, and an overloaded cluster gets twice the forks |
| The caller says how long a lag it allows, and the server remembers since when it has lagged | Built |

With a follower or the leader cut off, the first forks took 908 ms, and later ones 4 to 10 ms. Each detour allows more lag: with a fixed limit, an election
would make every server refuse at once, and the call could end up waiting at the deposed leader.
