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

With 50 ms added to each request, a write of 27 transactions and three reads at first waited for 6.7 round trips in turn. Bringing
the nodes beside each low leaf's path along with the leaf made that 4.7. [Later](#from-23-s-to-65-s) it became 2.

When one holder hung, the slowest of 46,000 reads took 7 ms, against 4 ms before; this was in one process, with no network.

## Whole and spread, on the same state

One copy of 10 million leaves on loopback, with a window of 4, 133 validators, 10 builders, blocks of 4,000 transactions and 2 slots
each, at a4f038e. All processes shared 8 cores of a busy machine, so only the CPU means much. No answer was wrong.

| | Servers | Bytes a leaf | Server CPU a slot | Slot p50 |
|---|---|---|---|---|
| Whole | 1 | 83 | 8.5 s | 1.6 s |
| Whole | 9 | 84 | 16.2 s | 5.6 s |
| `--parts 9 --whole-keys` | 9 | 104 | 25.5 s | 3.6 s |
| `--parts 9` | 9 | 83 | 33.5 s | 4.7 s |
| `--parts 9`, before the work below (92f24b0) | 9 | 83 | 49.3 s | 6.4 s |

So a third to a half of what a spread base adds is only that more servers execute the block.

## Seeding

The top needs every stripe's root. At first each holder hashed the whole seed, which at 1.8 µs a leaf is an hour of CPU for
2 billion. `init` now does that once, into a file of 16 MB, and each holder checks its own stripes against it.

## On 27 machines

The goal was 2 billion leaves under the default workload with no missed slot, and a p99 of 3.5 s. The state was stored, folded and
rebuilt with no wrong answer. **Every slot was missed**: one takes about 23 s, and on the 6 s clock slots pile up until none commits.
A tenth of the state was no faster, so size is not the cause. No whole base was run on these machines, whose disks cannot hold one of 2 billion leaves.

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

## From 23 s to 6.5 s

Counters in a test build, on nine machines, showed what things cost there:

| | |
|---|---|
| A message and its reply | 2.2 ms. About 380 µs of CPU on the two machines, of which 240 µs is the tunnel |
| A *round*: asking eight holders and waiting for the last | 3.5 ms when idle, and 4 to 8 ms under load |
| A slot | 600 requests one after the other, so each millisecond in a request is 0.6 s |

So the aims were few rounds and few messages. The runs below have one copy of 200 million leaves and a third of the workload, or a
sixth on 2 cores. Other work made forks cheaper meanwhile, so the rows do not isolate their changes.

| Step | Machines | Build | Validate | Slot |
|---|---|---|---|---|
| A request's reads are fetched while its write runs; one message a holder for all parts and trees; one lasting gRPC stream (5414986) | 9 × 2 cores | 5.0 s | 9.5 s | 14.5 s |
| Whole keys, messages sent together (dfd8466), and validators' servers run the proposal ahead | 8 × 4 cores | 3.1 to 4.3 s | 3.75 s | 6.9 to 8.1 s |
| That, with one builder and one validator | 8 × 4 cores | 3.1 s | 2.9 s | 6.0 s |
| A bare connection (b303e8c), and paced previews (67ddc76); five copies and the whole workload | 35 × 4 cores | 3.1 s | 3.3 s | 6.45 s |

A builder's request now takes 10 to 11 ms: 2.3 for the client's round trip, 7 for two rounds, and the rest for work. A validator's takes
about 7. **That is a floor of over 5 s on these machines, so the target of 3.5 s is out of this design's reach there.**

### One round for a read

| Option | Verdict |
|---|---|
| The index decides where it is certain | Built. It settles nearly every absent key, but 88% of requests also have a present one |
| **Whole keys in the index** | Built, as a setting, because it costs 21 bytes a leaf. Rounds a validator's request fell from 2 to 1.17. An append-only tree's values stay short: 14 more bytes would save 0.2 s |
| A salted fingerprint of the key | 8 bytes a leaf, but then an answer is only probably right |
| The index's holder forwards to the leaf's | Three hops for four, but a write takes about 90 packets and not 32. Not built |
| Each part indexes its own leaves | One round for writes too, but each key is searched in every part. Not built |
| Every server has a short map from keys to parts | The same round, for about 1.4 bytes a leaf on every server. Not built. [all-keys.md](all-keys.md) does the same with the index as it is |

### Fewer and cheaper messages

| Tried | Result |
|---|---|
| At most two messages in flight to a holder, the rest at the next millisecond (5414986) | A builder's request took 25 messages, since its two trees and its reads each sent their own |
| **One dispatcher, told after each poll of a request, with a ration of about one message a holder and round trip** | 15 messages. Under load 65 s of CPU a slot, against 72 s without the ration, and the same slot time |
| **A bare TLS connection** in place of the gRPC stream (last in 1930a37) | On loopback the peer threads took 5.9 and 6.8 s against 10.7 and 8.7 s with one builder. With the cores full, 72 s against 74 s |
| A scheduler slice of 100 µs for the peer threads | No change |
| **Previews in runs of 256 steps** | All servers used to fetch 24,000 paths at once, and rounds took 10 to 14 ms for a second. Never measured alone on separate machines; on loopback it changed nothing |

**Wrong guess:** that gRPC was most of a message's cost. It is the kernel, the tunnel, and waking threads whose caches are cold.

### Not done

- `init` still hashes the whole seed on one machine, at the speed of the hash. Only sharing that between the hosts would be quicker.

## At 2 billion leaves again

The 6.5 s of a tenth of the state became 8 to 9 s on 33 four-core machines ([figures](figures-0.1.0.md#spread-base-on-separate-machines)).
A holder's 20 GiB did not fit its 13 GiB of page cache. Its 5,000 cold reads a second are few, but a round waits for the slowest of up to ten holders.

**Wrong guess:** that memory alone would bring back 6.5 s. On 65 holders that had room for their parts a slot took 7.3 s. That cluster also had 13 holders
to a copy against 7, and a window of 72 blocks against 16; we did not separate the two.

An overrun feeds on itself. The next slot's builders fork the old tip, and start again when the late commit lands, so an 8 s clock gave slots of
13 s where a 12 s clock gave 8.
