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
