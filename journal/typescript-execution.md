# How TypeScript executes without waiting for the server

**Problem.** With 1 ms added to the round trip, a TypeScript builder that reads a balance before it writes it did 76 to 349 transactions a second, and a
block needs about 4,000. Aztec's processor, which never has two calls in flight, makes 84 for one public transfer.

All figures are from one 32-core machine at a load of 50 to 110, with three local voters and a proxy that spins for 1 ms on each request. Only the ratios and counts carry over.

## The executor's view

It has the Rust view's design: an overlay of its own writes, a cache of the base, and dry runs in order. What is particular to TypeScript:

- Keys and values are kept as strings of 32 one-byte characters. A `Buffer` cannot key a `Map`, and a caller may reuse it.
- A run of cache hits is one chain of microtasks, during which no socket is written. So the first read after each streamed write waits for one turn of the event loop.
- Naming a key list by its digest needs BLAKE3, which Node.js lacks. For a list of 800 kB, `@noble/hashes` in plain JavaScript took 24 ms and `hash-wasm` 1 ms, so it is the second.
  Writes are still sent whole: their digests are of encoded bytes, which differ from the Rust client's.

| `bench/transfers.js`: 8,000 transfers on 200,000 accounts, 7 blocks | From opening to roots | Round trips for reads |
|---|---|---|
| Builder, with a dry run | 633 to 978 ms, median 810 | 2 |
| Validator, with the builder's key list | 279 to 728 ms, median 381 | 1 |
| Neither, for 1,000 transfers | 7,568 ms | 3,606, one for each miss |

The dry run is 60% of the builder's time. Its profile is flat, with garbage collection on top, so nothing more was tried.

## The Aztec adapter

Aztec wants roots, indices and witnesses after nearly every write, and the first view had none of them. So the adapter got a cache of its own, and we thought that it could not sit on the view.
It can: both rest on one fact, that only this client writes to the fork. The view now sends an open checkpoint when a call needs it, and has those calls as `view.trees`. The keys of an insert
with witnesses are marked uncertain, and read from the fork: the server may refuse it after later calls were made, and undoing it then would need a second log. Counted for the 84 calls:

| Change | Round trips spared |
|---|---|
| Keep each tree's root until a write to that tree, and let missing roots ride on any request | 43 of 44 |
| Fetch the leaf and path with the low leaf | 20 |
| Do not wait for checkpoints, or for appends to append-only trees. A revert restores what was known | 5 |
| Left | 16; and 3 of a private transaction's 9 |

An append does not ask for roots itself, so a loop of appends hashes nothing. Appends to indexed trees still wait, since the server may refuse them.

| `bench/aztec-calls.js`, transactions a second, three rounds | Aztec in its own process | Loopback | 1 ms added |
|---|---|---|---|
| Public transfer, 0.1.0's adapter | 26 to 27 | 39 to 58 | 7 to 8 |
| Public transfer, now | 29 to 33 | 92 to 112 | 31 to 32 |
| Private transaction, 0.1.0's adapter | 65 to 85 | 143 to 202 | 55 to 56 |
| Private transaction, now | 87 to 100 | 249 to 313 | 121 to 142 |

The target was three times the old rate with 1 ms added. A public transfer gains about 4 times. A private transaction gains 2.3, and cannot reach 3: a third of its
round trips remain, and all of its hashing and its 86 kB of padded witnesses. The machine was a little quieter for the new adapter, as Aztec's column shows.

**A second try at the private transaction,** with 0.1.0 in the same run, 1 ms added, on a busier machine. Its 62 blank witnesses were each unpacked into 42 buffers and converted for Aztec.

| Medians of 7 rounds | A second | Low leaf, ms | Batch insert, ms | Sequential insert, ms |
|---|---|---|---|---|
| 0.1.0 | 42 | 2.1 | 4.3 | 3.1 |
| On the view | 73 | 3.4 | 6.6 | 4.5 |
| With one object for all blank witnesses | 83 | 3.1 | 5.3 | 4.0 |

The milliseconds are of the last round. A bare round trip took 2.0 ms, so three of them alone cap the gain at 3.9, and the rest is the inserts' own work and the roots that they now bring. Keeping a fee payer's leaf
through other writes would spare the first round trip, but only for a payer who has paid before in the block, which is one in five in this model (reasoned, not built).

Making each map key in one piece, not by joining two strings, changed the builder's time by less than the noise (medians of 1,263 and 1,183 ms, beside 1,209 before any of this), and was not kept.

The kinds and numbers of the calls were counted on Aztec's processor; their order is a model, and the processor itself was not run.
