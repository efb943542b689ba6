# Where the time goes, the fourth time

## The questions

Written before any machine was borrowed. [The third run](where-the-time-goes-3.md) missed every target, on hosts so busy that no program held the clock. The changes since were measured on one machine. That cannot say:

1. What do all changes since `f2ffe7c2` gain together at the full peak, on the same hosts and data, and how far is each program from its own limit?
2. Does the default hold the clock for 40 slots, and does a late slot still make the next ones late?
3. Does it hold while machines fail and return, and how many slots does each fault cost?
4. Do 8,000 skewed transfers come within twice their limit, and do slots of 200 ms keep their clock?
5. Does the upgrade from `f2ffe7c2` work at 2 billion leaves, and how long is it until the holders are ready?
6. Does any server crash, hang, refuse or answer wrongly, by the generator's audit or by the independent checker's rules?

The smallest cluster that answers these is again [the whole layout](where-the-time-goes.md#the-machines), since a tail is a matter of how many machines there are. Every step is first tried on about 20 small machines, whose times count for nothing.

## The plan

Fixed beforehand. Each run is made once, and is reported whatever it gives. The old program seeds the state and fills the window. Each program runs with its own generator. Round trips are timed before runs 1 and 4.

| | Program | Load | Slots | Seed | Target |
|---|---|---|---|---|---|
| 1 | `f2ffe7c2` | Default, one slot after another | 6 | 1001 | |
| 2 | `f2ffe7c2` | 8,000 skewed transfers, likewise | 10 | 1002 | |
| 3 | `f2ffe7c2` | Default, on the clock | 10 | 1003 | |
| 4 | New | As 1 | 6 | 1001 | |
| 5 | New | As 2 | 40 | 1002 | p50 of 2 limits, and p99 of 3 |
| 6 | New | As 3 | 40 | 1003 | p50 of 1.7 limits, and p99 of 2.2. No slot missed if the limit is under 2.7 s |
| 7 | New | 1,000 transfers every 200 ms, with 4 builders | 100 | 1004 | At most 1% missed |
| 8 | New | The neighbours on the clock, with failures, once the window is full of large blocks again | 40 | 1005 | At most 2 missed, and on time within two slots of each fault |

The failures are [the earlier schedule](failures-at-the-peak.md#the-schedule), counted from the end of the warm-up.

| Fails at, s | Returns at | Who | How |
|---|---|---|---|
| 10 | 30 | The leader | It falls silent, and loses power |
| 50 | 70 | The first holder of zone 1 | Likewise |
| 85 | 105 | The first builder's server | Its process is killed, and the builder goes on |
| 120 | 140 | The first validators' server | It falls silent, and loses power |
| 165 | 185 | Zone 3: 39 holders, two voters and nine validators' servers | Likewise, all at once |

The independent checker's clients run beside run 8, except those that commit or rewind, which would change the workload.
