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
last fork's writes. Validators stay at a random server of their own choosing, which is even enough for 400 of them, and
which also scatters the clients of a dead server.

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
