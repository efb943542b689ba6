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
