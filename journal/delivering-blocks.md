# Getting a block's hashes to the replicas

## Problem

A default block is 1.5 MB of steps and an 18 MB layer. Every server needs the layer before it can fork the block, and the slot
ends only then. A commit should take well under 90 ms.

## Options

All three are in commit 2713545, chosen by `FORKWOOD_DELIVERY`. The measured binary was the same change on the tree of half an hour
earlier. Three voters on one 32-core machine, TLS, 6 million leaves, one builder and no validators, so that two servers in three have no
fork to adopt. Three runs of 12 slots each; the cells give each run's median. Other work kept the machine at a load of 60 to 120, so
the times are high and noisy, and the bytes are not.

| Design | Commit, ms | Forkable everywhere, ms | Server CPU a slot, s | Between servers, MB | Log, MB a block |
|---|---|---|---|---|---|
| Hashes in the log | 174, 208, 121 | 179, 329, 122 | 0.95, 1.33, 1.34 | 38 to 57 | 19 |
| Steps in the log, hashed again | 70, 86, 59 | 323, 350, 328 | 2.10, 2.29, 3.00 | 3.1 to 4.6 | 1.5 |
| **Steps in the log, layer adopted or pulled** | 41, 92, 70 | 79, 269, 138 | 0.92, 1.19, 0.97 | 38 to 40 | 1.5 |

With nine validators spread over the servers (one run), nothing was pulled: 4.6 MB passed between servers against 57 MB with the hashes
in the log, and the commit took 93 ms against 277. The run of hashing again with validators is left out: only one server in three
adopted, where all should have, and we did not find out why.

## Choice

Adopt or pull. When a server has validators, which is the usual case, it moves a twelfth of the bytes. When it has none, it is about as
quick to be forkable as hashes in the log, and the commit does not wait for the transfer. Hashing again stays as the last resort.

Hashes in the log did better than expected on the time until forkable, and won one run of three. A pull cannot start until the origin
has applied the block, while a logged layer arrives with the entry. Serving the layer before its verdict would close that gap, and was not built.

At first a server did not ask an origin that it suspected of being down, and waited 600 ms for any other. Repeating the tests on a machine
at a load of 150 showed healthy servers hashing a block again in two runs of eight. We did not tell the two causes apart, and removed both:
the origin is always asked, and is given 1.5 s.

## The log's share of a commit

With publishing, no server pulled or hashed any of 11 default blocks, on three voters with a whole base or on six holders of a spread one. What
is left is the log and the apply. We stamped 18 commits of 1.5 MB entries on three local voters, with the machine at a load of 70 on 32 cores:

| Median ms after the fork's server submits | |
|---|---|
| The leader has the entry | 4 |
| Another voter has it; the leader has synced it | 11; 12 |
| That voter has synced it | 20 |
| Committed; the fork's server starts to apply | 22; 27 |
| Applied there | 71 |

So on that machine the log alone missed the target of 20 ms, and took under two fifths of the commit. The leader's sync already overlaps the
sending. We did not measure on a quiet machine, and changed nothing:

| Idea | Verdict |
|---|---|
| Write segments out beforehand, so that a sync changes no metadata | A sync of 2 MB took 2.3 ms against 2.8 at p50, and 6.2 against 5.9 at p90; of 300 bytes, 0.62 against 0.67. Within the noise |
| Apply on the leader's reply, without waiting for Raft to say so | At most one hop. Not built |
| Send the steps to the voters' disks at `publish`, and log only their digest | Would remove two transfers and the large sync, which is most of the 22 ms. Not built: an entry would then depend on a file outside the log, which every repair and the catch-up rule would have to cover |

## Catching up, and lost packets

A server that was behind asked for each layer from the server that had built the block, which has clients by definition. It now first asks the two
ready servers with the fewest, and takes a state copy from one of those too. A peer that lacks the layer costs 50 ms. The ranking has a test; its
effect on a slot was not measured.

Connections that a server dials get the same 20 ms retransmission timer as clients' and accepted ones. That was not measured on peer links either,
since the test machine's kernel could not drop packets.

The commit and the store's repairs then each had a request of their own for a layer. They were [merged later](sliced-delivery.md#one-way-to-fetch-a-layer).

## Followers

The leader must not feed every follower, as it would with Raft's learners. Followers form a tree under the other voters instead.
Five voters and the rest followers, as processes on the same loaded machine, with 200 transactions a block, the leader drained of forks,
and one run of 10 blocks for each figure. With one builder every other server pulls every layer.

| Servers | Leader sends, kB a block | Leader's CPU, ms/s (with 400 validators) | Busiest server sends, MB a block | Forkable everywhere, median ms |
|---|---|---|---|---|
| 5 | 162 | 46 (68) | 1.5 | 18 |
| 40 | 163 | 44 (48) | 3.5 | 31 |
| 200 | 164 | 44 (55) | 3.6 | 268 |

No block was hashed again. The last column at 200 servers includes 200 processes competing for 32 busy cores, and three levels of relays
that each apply a block before they pass its layer on. Learners, and fan-outs other than four, were not measured.

## Laggards that waited for each other

A test that adds two voters under load once never ended, on a starved machine. The leader was at block 6,062 and the other four at 1,125, gaining 6.5 blocks a second against its 37. With a window of 4 blocks the leader had
pruned each layer that they wanted. So each asked the other three in turn, gave each 50 ms to apply the block first, and only then hashed it again: 150 ms a block, for good. We found the cause from that rate and the code.

Now, once one peer has said that the block is pruned, the rest are asked with no wait. The stall needs a majority to fall a window behind together, and shows only as a rate. So the test, in `layers.rs`, scripts the peers and compares the wait that each is given.
