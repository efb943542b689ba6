# During and after a fault or an overrun

## The failures scenario on 12 servers

Three copies of four holders on separate 6-core machines, with 8 million leaves, a full window of 16 blocks, and the generator on four 8-core machines. The load was
`2-failures.toml` with `execution=transfers`, for 16 slots. The leader was killed for 14 s, a copy was frozen for 25 s, and a holder came back empty. One run each, on the same machines.

| | `2ad9f51` | With all below but the upload's allowance |
|---|---|---|
| Slot p50; worst | 3.5; 10.4 s | 3.2; 5.6 s |
| The slot in which the copy woke; the next | 10.4; 6.2 s | 4.4; 2.6 s |
| The slowest slot as the copy froze | 6.6 s | 5.6 s |
| The slot in which the holder returned | 4.7 s | 4.8 s |
| Missed slots; late validators | 0; 35 | 0; 0 |

In the first run the killed leader was of the copy that then froze. In the second the next leader was, which added an election.

## Why a woken server was slow: the losers' steps

**Wrong guess: that it was the layers,** and that serving from outlines was the cure. Each of 30 racers logs its whole block, so a slot leaves 45 MB of entries beside one layer of 30 MB or less.
Voters are sent them [abridged](delivering-blocks.md), but every follower fetched them all from its relay, in every slot. A server keeps 32 MB of entries in memory, which was less than one slot,
so after any pause all followers turned to the voters' logs.

A refused commit has the same effect without its steps, so the feed now leaves them out. Nine servers on one machine show nothing of this until their loopback is limited, here to 2 Gbit/s in all. With three frozen for 25 s:

| Runs in turn | The slot in which they woke, s | The other slots, s | Sent between servers, MB in 6 slots |
|---|---|---|---|
| Before | 6.4; 6.1; 6.3 | 1.6 to 2.9 | 3,887; 3,838; 3,869 |
| After | 3.8; 3.4; 3.5 | 1.7 to 2.9 | 1,869; 1,867; 1,888 |

| Also considered | Verdict |
|---|---|
| Serving from outlines | Not built. What is left of the waking is about a second over the median, and [that code](lazy-layers.md) made every read of a hollow layer a round trip |
| The leader logs no steps for a commit that must lose | Not built. It would have to rule out a rewind in flight, and a mistake would log a block that nobody can apply. So a voter that returns still fetches 45 MB a block, and under such races the log's 512 MiB reach back only 11 slots |

**A holder that returns empty** copied the window in 8 s, and its four parts in 4 s more. The slowest validators of that slot took 0.9 s, as usual. The slot probably took 4.8 s because the generator's fork on that
server waited for the copy's end: a joining server is excused only once such a fork has failed, which takes 5 s.

**Filling the window** commits as fast as one server can, so the others fell behind and sent their builders on. The generator now waits for all of them every 16 blocks.

## Work that nobody waits for

A request ran to its end whatever became of its fork, and a client sent all that was queued before it closed a dropped one. A parallel job that a helper had begun also outlived its request.

| How a server could learn that the client has left | Verdict |
|---|---|
| The end of the request stream | It queues behind the requests, and a generated client may end its stream and then read the answers |
| A reset of the stream | A proxy sends the same when a link breaks, and that must lose no fork |
| Pause a request while its stream is broken | Other forks may be waiting for its look-ups or hashes |
| **`resume` with `close`, on a new stream** | Kept. It also works after a break, and a server of 0.1.0 takes it for a resume and a close |
| A stream that has been broken for 10 s under a running request | The run above had this. It broke the promise that a fork lives for its lease |
| **The same after a lease** | Kept, for clients that crash. Their queued requests never start |

Stopping needed no new rule on the trails, since whoever waits for abandoned work already takes it over. In the run above 22 requests were stopped, so it owes little to this. The stall that it guards against was not reproduced.
A TypeScript client cannot tell that a promise has been dropped, so its `close` still waits for the calls before it.

## An overrun

The suspicion was that the next slot's builders, on the old tip, slow the validators of the late block. So we made a request bulk work if its fork had left the block published on its base. Five 6-core servers with a whole base ran
the default workload, whose slot took 3.6 s there, on a 3 s clock. The rule was switched every 20 s.

| | Slots | Validation, median and range |
|---|---|---|
| Without the rule | 12 | 2.0 s, 1.7 to 3.0 |
| With it | 8 | 2.5 s, 2.1 to 3.3 |
| Without it on a 4 s clock, in the slots that overlapped no other | 9 | 2.0 s, 1.6 to 2.1 |

**The overlap hardly slows validators, and the rule was deleted.** The lateness is the clock's arithmetic: a slot cannot build until the last has committed, so it inherits that one's lateness, and sheds only what it has to spare.
On the 4 s clock that took three to six slots. A slot that needs more than its period grows later until one is given up. This was not tried on a spread base, where builders also load the holders.

## Nothing shared

672 of 3,200 such validators were late on 128 cores. It is not their placement: on 16 servers, as processes on one machine, each took 24.5 to 25.75 of the 400 in the mean of four slots. Nor do they wait for the publication,
whose first sampled key rules them out. The slot's 499 s of CPU are 3.9 s on those cores, and nine tenths of them come after the build. Only cheaper executions can make that fit.
