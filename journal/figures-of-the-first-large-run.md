# The figures of the first large run

The manual had these until [the layout with builders' own servers](where-the-time-goes-2.md) had run at the full peak.

## Two billion leaves on 500 machines

| Machines | Cores and memory of each | What they run |
|---|---|---|
| 159 | 1, 4 GiB | Twelve copies of 13 holders, and a spare in each of three zones |
| 64 | 4, 16 GiB | Five voters and 59 followers, with a full window of 72 blocks |
| 276 | 1, 4 GiB | A builder each, or one or two validators |
| 1 | 4, 16 GiB | The generator that keeps the clock and checks the answers |

They are virtual machines with AVX-512 IFMA, on shared hosts whose speed varies from minute to
minute. A round trip takes 2 to 3 ms, through tunnels that use the machines' own cores. The test is
meant for 1,000 machines, with one for each validator and history readers on the rest. **It has not
been run at that size.**

Each row is one run of a [scenario](../deploy/scenarios) at the peak, on the 6 s clock. With so few
slots, p99 is the worst one. No machine was set aside by hand. **Every row misses its target.**

| Scenario | Load | Machines | Slots | Missed | p50 / p99, s | Target for p99, s |
|---|---|---|---|---|---|---|
| [`apart`](results/0.4.0-apart.json) | The default: 296 requests in a row | 495 | 40 | 16 | 6.4 / 16.6 | 6 |
| [`together`](results/0.4.0-together.json) | The same, from 48 of the fork servers' machines | 220 | 20 | 2 | 6.4 / 9.1 | 4.5 |
| [`neighbours`](results/0.4.0-neighbours.json) | As `together`, with bulk writers, abandoned forks, and reorgs with racing commits | 220 | 20 | 20 | 10.8 / 15.8 | 6 |
| [`pipelined`](results/0.4.0-pipelined.json) | All of a block's requests at once | 354 | 20 | 0 | 3.3 / 4.3 | 3 |
| [`transfers`](results/0.4.0-transfers.json) | Skewed transfers on an executor's view | 500 | 20 | 0 | 2.5 / 3.0 | 1.5 |
| [`failures`](results/0.4.0-failures.json) | Transfers with those neighbours, while machines fail | 496 | 40 | 0 | 2.7 / 5.5 | 4 |

![The time of each slot in four of the scenarios](results/0.4.0-slots.svg)

The program was commit `a0824fd9`. For all but `pipelined` and `transfers`, it also had the changes
to routing of `29ee958a` and `8fb56789`, and in `failures` the validators had 36 servers in place of
24. Four lost holders were still being made up for during the first three rows. Slots were given up
in `apart` and `neighbours`, so their times are lower bounds. [The journal](large-run.md)
has every other run on these machines.

### Why the default misses

A default slot is two chains of 296 requests: the winning builder's, and then each validator's. Each
request makes a round trip to a fork server, which makes one to the holders. The same messages with
no database behind them took 4.4 s on these machines: 1.6 s for the median builder, and 2.8 s for
the slowest validator. The holders' disks, look-ups, hashing and waits for a core add the rest.

That leaves no time to spare. A slot cannot be built until the last one has committed, so each delay
is passed on, and they add up until a slot is given up.

### When machines fail

In `failures` a holder was destroyed, the leader lost power, a fork server froze, and a zone with a
third of the servers was cut off for 20 s. No validator was late. The two worst slots came when that
zone returned, since they waited for its servers to catch up. Each server kept 77 to 90 layers.

The recorded histories pass [the checker](../docs/testing.md). Those of `failures` and `neighbours` do so
only once each host's times are corrected by its measured clock offset, which was up to 182 ms.

Under load, the cluster made up for four lost holders in 19 minutes. A one-core spare takes about
two minutes for an extent of nullifiers.
