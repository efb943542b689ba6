# A spread base

## Keys that pile up

Low leaves need an ordered index, and ranges put all ascending keys on one holder.

| Option | Verdict |
|---|---|
| Each part indexes its own leaves | Every look-up asks every part |
| Split a full range and move half | Needs agreement on the moment, and a second kind of transfer |
| **Cut only runs of new keys** | Built. A run holds no older key, so nothing moves, and every server derives the same cuts from the layer |

The test wants each of 8 parts to hold under a quarter of the entries for random, ascending, descending and clustered keys. It fails
with the cutting turned off.

## Pins across servers

Folding a fixed distance behind the window would be simpler, but every server would keep that many more layers at all times, and
a pin would be limited in blocks and not in time. Instead each server publishes what it would have folded with a whole base, and
holders fold to the least. The rest of the store does not know that the base is spread. Safety does not rest on that exchange:
removing either half of the reader's check of a reply fails the test of a server that was left behind.

## Round trips

With 4 million leaves and 50 ms added to each request, the time shows the round trips that a server which holds nothing waits for
in turn:

| | At first | Reading ahead |
|---|---|---|
| A write of 27 transactions, then two paths and a low leaf | 6.7 | 4.7 |
| One write of 8,000 transactions | 18 | 32 |
| Its roots | 17 | 3 |

Hashing used to fetch the nodes beside each changed leaf, and then its group again. They now come with the low leaf. That gained
nothing for the large write and took 625 ms against 388 ms without the delay, so only writes of up to 512 keys a tree read ahead.
At 1 ms a round trip, a builder's 300 batches still wait about 1.4 s, and so does the first validator on each server.

When one holder hung, the slowest of 46,000 reads took 7 ms, against 4 ms before; this was in one process, with no network.

## Whole and spread, on the same state

20 million leaves, a window of 4, 40 validators and 3 builders, 8 slots on loopback, before reading ahead:

| | Processes | Server CPU a slot | Slot p50 | Read p50 | Wrong |
|---|---|---|---|---|---|
| Whole | 3 | 13.7 s | 4.7 s | 4.8 ms | 0 |
| `--parts 3` | 9 | 29.2 s | 12.2 s, all missed | 24.6 ms | 0 |

Other work kept the machine's load average between 50 and 140 on 32 cores, and it was higher in the second run. Each hop between
processes waited for a core, so the times mostly show that a spread base is the more sensitive to that. Some of the CPU is for
six more servers executing the block and keeping its layer.

## Seeding

The top needs every stripe's root. At first each holder hashed the whole seed, which at 1.8 µs a leaf is an hour of CPU for
2 billion. `init` now does that once, into a file of 16 MB, and each holder checks its own stripes against it.

## On 27 machines

The goal was 2 billion leaves under the default workload with no missed slot, and a p99 of 3.5 s. The state was stored, folded and
rebuilt with no wrong answer. **Every slot was missed**: one takes about 23 s, and on the 6 s clock slots pile up until none commits.
The runs are in [performance.md](../docs/performance.md#spread-base-on-separate-machines). A tenth of the state was no faster, so
size is not the cause. No whole base was run on these machines, whose disks cannot hold one of 2 billion leaves.

I guessed that round trips were the limit, since they took 2 to 3 ms and the design assumed 1 ms. That held only for building.

| Tried | Build | Validate | Slot | Verdict |
|---|---|---|---|---|
| As it was, 2 billion leaves (one slot, after a restart) | 10.3 s | 12.4 s | 22.7 s | |
| A write's reads look into the block while it runs (e1c6eb7) | 7.8 s | 14.8 s | 22.5 s | Removed: no gain in all |
| That, with a tenth as many requests, each ten times the size | 5.8 s | 13.7 s | 20.8 s | So waits are not what slows validation |
| That, with `pipeline = 0` | 7.1 s | 20.3 s | 27.3 s | Worse; I did not find out why |
| As it was, 200 million leaves | 8.6 s | 16.0 s | 24.1 s | |
| e1c6eb7 with one request in flight to a holder, not four (one slot) | 7.1 s | 13.6 s | 20.7 s | Not committed: too few slots to trust |

Validation is bound by CPU. A slot costs the servers 580 to 830 s of it, and their 108 cores have 378 s in 3.5 s. In one 20 s
profile of a holder, with the larger requests, the busy time went about 32% to the forks' threads, 36% to the threads that talk to
peers (half of that in the kernel), and 23% to the network tunnel and its kernel workers. Hashing was about 9%.

The likely reasons, which I did not separate: each of a slot's 1.2 million reads needs up to two remote queries; with 15 validators
a server and 8 other holders, few queries share a request; and all 27 servers execute the block, each with its own look-ups.

Not tried: fewer and larger holders, sending validators to a few servers, a key index that returns the leaf too, and a lighter
transport than one gRPC call for each request.
