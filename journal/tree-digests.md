# One digest for each tree

## Problem

A validator could spare its upload only by [the hash of an encoded write](write-digests.md), which a [publication made known](validators-before-the-block.md#the-writes) as the Rust client would encode it.
A study of clients at a distance, with blocks of 8,000 transfers, found three ways in which that failed:

| What happened | Cost |
|---|---|
| The builder asked for its roots once, after 100 transactions, and so cut all later writes elsewhere | Each validator uploaded 2 MB. At 150 ms and 50 Mbit/s the slot went from 5.0 to 7.9 s |
| TypeScript encodes a write otherwise, and so always uploaded | 9 round trips for the roots, against 2 |
| Stock protobuf does not write the Rust client's padded varints | [No generated client could match](bugs/stock-digests-miss.md) |

Even a hit made the server compare the block's 45,000 steps with the published ones, for each validator.

## What is hashed

| Option | Verdict |
|---|---|
| A canonical encoding of each write | On paper. It cures the second and third rows, and not the first |
| Chunks that are cut by their content | On paper. A forced cut still spoils a chunk, each client needs the chunker, and the server still keeps and compares the writes |
| The ops since the base, each with its kind | On paper. A server has only the steps of a published block, so it could not make this digest itself. A builder that inserts with witnesses would not match a validator that writes |
| The roots that the proposal claims | No: that would not tie the roots to what the validator has executed |
| **The base, and then the steps** | Kept |

Steps are what [trails](../docs/how-it-works.md) already share by. They cover the kind of insertion exactly as far as it changes a root, which is by its padding.
Each step takes 64 bytes, also outside a map. That hashes half as much again as bare keys would, and leaves the specification with no case.

## The request

| Option for a miss | Verdict |
|---|---|
| `resend`, as for a known write | On paper. A block is several requests when it is sent whole, so their numbers would shift under the resume |
| An answer of its own kind | On paper. A client that overlooked it could commit a block without its writes |
| **A refusal** | Kept. A commit behind an unheard refusal is barred already, and an older server refuses the unknown op in the same way |

A match must extend the fork's own steps, which the server checks by comparing only those. A jump to any published state would be simpler, but a revert reuses the hashes of what came after its checkpoint.

A digest of only the start of a block matches too. Otherwise a validator that asks for roots wherever its builder did, which matched before, would have had to upload.
A published segment keeps the hasher's state at every 2,048th step, about one byte a step, which is charged to it. It is made when the first fork asks.

The announcement has the digests of the whole block, so that a server knows which publication to run and wait for. It takes that only as a hint.
So on a spread base, a server that has had no validators lately misses a block's start once, and the upload then makes it run the block.

## The clients

Each client hashes its record for replay, which has just the acknowledged changes since the base or the last seal. So refused writes, reverts and seals needed no second set of rules, and builders hash nothing.
The record keeps the writes and not the match. A replay therefore uploads them; to try the match there too was not built.

After a miss, only a run of twice its length is tried. To give up at once would lose the whole block to one reverted try, and never to give up would cost an unpublished block a round trip at each cut.

## What is left of the old way

**Known writes stay.** The default workload's validators read from their forks between 296 small writes, so they cannot hold those back. Without known writes the servers [receive 663 MB a slot](write-digests.md).
A match for each small write would hash up to 2,048 steps a tree, and would serve no unpublished block (reasoned, not built). Known writes are also what a Rust view falls back on after a miss.

**A publication's copy of the writes is deleted,** with the fork's list of them and the second encoding on each server. That costs the default workload the first readers' uploads again, as the last row shows.

## Measured

Three local servers, 2 million leaves and one builder, with `a7e07da` before and this change after, in turns. The first two figures of each cell are from a machine at a load of 25 to 100, and the others at 100 to 500. So slot times are left out.

| A slot, on all servers | Before | After |
|---|---|---|
| Transfers, 20 validators: CPU, s | 2.41, 2.68; 2.48, 2.34 | 2.29, 2.75; 2.25, 2.39 |
| 820 validators: CPU, s | 3.74, 4.12; 5.58, 4.41 | 3.02, 3.70; 3.72, 3.86 |
| **So each further validator, ms** | **1.7, 1.8**; 3.9, 2.6 | **0.9, 1.2**; 1.8, 1.8 |
| The generator's CPU for those 820, s | 8.7, 8.9; 11.0, 9.1 | 9.1, 9.7; 9.8, 10.2 |
| Default workload: CPU, s | 11.9, 13.7; 11.2, 14.7, 14.2 | 12.7, 12.7; 12.5, 16.4, 14.3, 12.6 |
| Default workload: received, and requests that were sent again | 45 to 46 MB, none | 54 to 58 MB, about 1% |

No match missed, and no answer was wrong. One further run of the old program gave no report at the highest load. The default workload's CPU is within its noise. A validator's own process may spend up to 1 ms more.

The roofline is 0.5 ms a validator, which is the sending of its key list's 290 kB. In a profile with 400 validators, matching is not among the servers' first 40 symbols.
The largest costs on the threads that serve clients are fresh pages (0.3 ms a validator, if all are theirs), encoding the list's values anew (0.08), copies (0.06) and TLS (0.05). The rest is not explained.
Sending one shared encoding of those values would be the next step.

## A test that went with its mechanism

`publishing_makes_a_block_s_writes_known_everywhere_and_no_others` checked the publication's copy of the writes. `a_block_matches_on_every_server…` now checks "everywhere", and `only_the_start_of_what_is_published_matches` checks "no others". A second reader found them as strict.
