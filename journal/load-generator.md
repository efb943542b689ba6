# The load generator

## Checking answers without a copy of the state

The generator must check answers on two billion leaves, and on a cluster that already has blocks it knows nothing of.

| Design | Verdict |
|---|---|
| A model of the whole state | Not built. It would be as large as the state, and cannot start from foreign blocks |
| Checking each answer's proof against the fork's own root | Not built. A server that is wrong in the same way everywhere would pass |
| **A stateless client:** fetch what a block touches in its base, prove it against the base's roots, execute the block on that | Kept |

The reference hashes at 11 µs, so it can afford about five full blocks a run: 1,300 to 2,500 answers out of many millions. That
alone would miss a rare fault, so every read is also held to what needs no tree. Blocks are closed-form functions of a few numbers
(updates are spread evenly, not drawn), which gives each key's index and each index's key in constant time. A test plants a wrong
link, low leaf, `find`, witness, path and root, and each is caught.

What it cannot prove is that a value is absent from an append-only tree. That rests on the generator's own knowledge alone.
How it reaches blocks that are pruned before the run ends is in [auditing-fast-runs](auditing-fast-runs.md).

## What failed used to drop out of the report

A review ran the first generator against clusters with known faults, and it looked best when they were at their worst.

| Fault | The report said | Cause |
|---|---|---|
| A follower that never got a block | Slot p99 113 ms | The fork's error was swallowed, and the acknowledgement's time used |
| A server frozen for 3 s, 11 forks lost | Longest read 69 ms | A failed read returned before it was timed |
| A clock twice too fast | 0.72 s of CPU a slot, against 1.24 | Half-done slots were in the divisor |
| One public value in 1,000 falsified | No wrong answer in 6 runs of 8 | Values were checked only in 2,000 sampled answers |
| Every path falsified, with a window of one block | Exit 0 | Any error in the audit counted as "unreadable" |

The first three have one cause: each call site decided for itself what an error meant. Mending each site would have left the next one
to be forgotten, so an operation is now a guard (`meter.rs`) that counts itself as abandoned when it is dropped. An early return and a
cancelled task both drop it.

For values, a larger audit was ruled out by arithmetic: at 11 µs a hash it cannot reach 127 million reads. Values that prove themselves
(the noise can be recovered from a value's words) would catch flipped bits, but not a stale value, which is the likelier fault. So each
process keeps the newest update of each seeded slot, at about 30 bytes each, and knows every value exactly. One lie in a run is now caught,
for values, links and low leaves. Paths in mid-block still rest on the sample, since no root is known there. The sample is larger at no cost in
hashing, because 100 validators are sampled at one common write.

**Identities.** All 430 clients were one admin, so they would have shared the proposer's work even if `publish` did nothing. Process 0
could issue all certificates and send them to the others, but the meeting port has no TLS. Each process issues its own from the authority.

## Seeded keys

Uniformly random keys would have to be sorted before any leaf could be linked. Cutting the key space into equal strata with one
random key in each makes rank order the key order, and a Feistel permutation scatters ranks over indices. The price is that seeded
keys are spread more evenly than real ones, which favours an index that guesses a key's place. Keys that blocks add are not.

## Its own cost

The plan was to generate each block once in a process and share it. A leaf takes a few multiplications, so each validator
generates its own, and a profile showed no reason to change that. With 400 validators, on a busy machine, the generator used 7 s
of CPU a slot: 41% in the kernel, 8% in the generator's own code, and the rest in the client, TLS, HTTP/2, the runtime and the
allocator.

## Choices that the workload leaves open

- **Overload.** Slots start on time, so when one takes longer than the period they pile up on one base, and only one can win. The
  others start again on the new tip, or count as missed with the time that they had run. Leaving them out would have made an
  overloaded cluster's percentiles look better than a slow one's.
- **Batch witnesses.** A batch insert pads each update of a slot, and a validator's `write` cannot reproduce that. So public data is
  inserted sequentially in both witness modes.
- **Updates** pick only among the genesis's slots. Picking among later ones would make a block depend on which ancestors the
  process happens to know.

## A thousand processes

Rehearsed as 950 processes on five cores, with blocks of 54 transactions and 500 history readers at 4 reads a second. That tests the plumbing and not the
servers. Each figure is one run.

| Problem | Before | Now |
|---|---|---|
| Clients were dealt in turn, so with 4,000 validators every builder shared a core with four others | | Process 0 deals, and keeps the roles apart |
| Each of a slot's five or six notices went to every process, ahead of the ones that the clock waits for | Slot p50 494 ms, with 400 validators | One packet to all, builders first, and the rest only to whom it concerns: 374 ms |
| One host that never started ended the run, and one that died held every later slot open | | The run starts without the first, and does not wait for the second |
| All history readers changed blocks together, just as a slot began | | The first stay is cut short at random |

**Wrong guess: that patience would get 4,500 clients connected.** They all dialled at once, gave up after 900 ms and dialled again, and after two minutes
most had not got through. They now connect in turn.

**Wrong guess: that the next stall was the validators' search for an idle server.** With 4,000 validators no slot committed, and none did once they dialled
only their favourite, nor once the six servers had two cores to themselves. A client whose server is slow to answer dials it again to see if it lives, and
those handshakes kept the servers slow for good. With `liveness_ms = 20000` the same run took 2.0 s a slot, and lost no fork.
After the client and the listener had been changed to end such storms (`41d5842`), it took 2.3 s with the default of 900, and lost none either.

## Wrong guess: that two machines of one name are alike

The first timings on an idle machine were four to six times slower than those on the busy one. Both report "AMD EPYC", but the idle
one is a Zen 3 without AVX-512 IFMA. Reports now name the hash kernel.

## What the timings led to

An unshared block is the largest cost of a slot, and its profile is flat: 44% hashing, and no other function above 8%. Shares of the
server's profile, with 8 builders and 20 million leaves on a busy machine:

| Change | Before | After | Kept |
|---|---|---|---|
| Free an overlay 32 nodes at a time, so that the cache misses overlap | 6.1 to 7.5% | 2.7% | yes |
| Touch the old paths a level at a time before planning a rehash | 4.6% | 2.6% | yes |
| Scan a chunk of a trail's keys in place of a binary search | 2.4% | 2.1% | no |

The machine's noise (13.1 to 15.8 s for the same work) was larger than their sum, so the gain in total CPU is not established.

## The methods of `forkwood timings`

| Suite | Method |
|---|---|
| `aztec` | Three servers with TLS, over the Rust client; the measured server is held to 16 cores, or to 1. A block is 8,000 transactions, and 70% of its public writes update keys with Zipf popularity. In steps, it is 400 writes, each followed by 4 `low_leaf`, 3 `leaf`, 2 `path` and 1 `find`. Linux only |
| `operations` | Medians for each way in and each `key_shape`, on small and large inputs, with keys of that shape in the folded state, the window and the fork. `run` is timed through its pipes, on an embedded store |
| `neighbours` | A fork sends 1, 100 and 1,000 leaf reads and a 64-leaf insert in turn, to a server with 8 cores and 8 GiB, and the slowest of each counts. Beside it: nothing; eight readers that loop 40,000-leaf inserts; a frozen one with 128 inserts of 8,000 unread; one that holds its whole share and asks for more; and on a spread state, a dead holder of another copy. Linux only |
| `archive` | Proofs and changes at old blocks and at the tip, an archive's size, and its restart |
| `lifecycle` | One of three servers is stopped, killed, left behind and emptied, with a full window. Each time runs until it can fork the tip |
