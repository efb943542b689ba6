# The second half of a slot of transfers

## The problem

On a whole state, transfers took [1.10 times the slot of 0.5.0, and 3.7 times its bytes](slot-of-0.6.0.md). Main then gained [a second hashing of each layer](bugs/layer-rests-on-one-hashing.md), for which the commit waited. On a spread state at [the full peak](where-the-time-goes-2.md), the block opened after 343 to 515 ms, and the slot waited 0.27 s for the last server's layer.

**The bytes are within 1.8 times 0.5.0's, so the target of no more is missed. The regression in time is gone, but 0.8 is not shown.**

All runs below shared six cores of an AMD EPYC with IFMA, on a machine whose load was 30 to 120, and alternated. So bytes and round trips are exact, and other times are rough. Before is `883fae50`. Neither it nor the new program had LTO, and 0.5.0 had. No answer was wrong. [`rig.py`](results/second-half/rig.py) ran all but the first table. **Nothing here ran on separate machines.**

## All changes, on a whole state

`slots.py whole-transfers leaves=2000000 builders=6 validators=80`, which is a fifth of the load. Each cell has three runs.

| | Slot p50, ms | Validate | Commit | Servers' CPU, s | Sent, MB |
|---|---|---|---|---|---|
| 0.5.0 | 1,314; 1,678; 1,193 | 598; 832; 610 | 23; 27; 19 | 6.0; 6.7; 5.7 | 29; 29; 29 |
| Before | 1,588; 1,361; 1,497 | 856; 744; 841 | 100; 81; 184 | 7.2; 6.5; 6.9 | 99; 101; 97 |
| After | **1,547**; 1,202; 1,072 | 754; 610; 555 | 23; 15; 25 | 6.5; 5.9; 5.1 | 56; 49; 51 |
| Medians, over 0.5.0's | 0.91 | 1.00 | 1.00 | 0.98 | **1.76** |

## The key list

**It is all of the bytes, and on one machine little of the time.** With 100 validators, a list in the proposal took the servers' bytes from 115 to 34 MB. The second half took 968 and 1,166 ms that way, and 1,016 and 1,035 by name. 0.5.0 moved the same bytes, but from the proposer, where no report counted them.

On a network they matter. A validators' server at the peak sends 13 MB of keys, just when its link carries the block's old leaves and its share of the layer.

| Option | Bytes a validator, for 27,000 keys | Verdict |
|---|---|---|
| The keys, and then the values | 1,160 kB in two round trips | As it was |
| The keys in the proposal | 290 from the server | It cost the proposer 750 ms at the peak |
| A dry run finds the keys | 290, and the keys go up instead | On paper. It takes three more passes, and each validator's own look-up |
| Values alone, by their places. The list's digest checks the keys at the end | 290 | On paper. It is the only way to the target. But a validator that leaves the block is given false values until that check, so it needs a new call that may run its closure twice. A builder that has tried and dropped a transaction would fail every check |
| The same as a dry pass, before the real one | 290 | On paper. A pass costs more CPU than the keys did |
| Fingerprints with no salt, or with the server's | 560 | On paper. A proposer could make a key collide with a listed one |
| **Fingerprints with the asker's salt, beside the values** | **560 in one round trip** | Kept. No call changes |

The hash is multiply-shift, which is universal, so its bound needs no assumption: two keys that were chosen without the salt collide with a chance of at most 2^-79. A view sees any collision between listed keys with different values, and then loads the keys. **So a listed key always reads right. A key that is not listed is taken for one that is with a chance of under 2^-63 for each 65,536 listed.** A server that lacks the list or the read is asked in the old way.

Each server's replies were capped at 10 MB/s, which its connections share fairly. That is to a block of 1,000 about what the peak's links are to one of 8,000. There were 3 voters, 6 validators' servers, 3 holders and 90 validators, with BLAKE3 and round trips of 2.8 ms.

| ms, three runs each | The block is open | The last layer is staged | Quorum | Second half | Sent, MB |
|---|---|---|---|---|---|
| Keys | 312; 326; 319 | 1,009; 1,022; 882 | 867; 896; 913 | 1,014; 1,042; 983 | 44 |
| Fingerprints | 224; 216; 196 | 624; 618; 612 | 578; 471; 490 | **653; 637; 650** | 34 |

On a whole state with round trips of 50 ms, the quorum fell from 157; 158; 165 ms to 110; 108; 108.

## The second hashing

With a whole base, each other server runs a published block on its own disk and hashes it. If its layer has the origin's digest, then two machines have made the same bytes, which is what the second hashing was to show. Unlike that, it would also find a processor that repeats its mistake. It would not find a mistake in the code that makes a layer, which both share.

| Option | Verdict |
|---|---|
| Hash again beside the proof, and not after it | On paper. Both fill the origin's cores |
| Wait for a peer, up to a time | On paper. A frozen peer would cost each commit that time |
| **Ask three peers. Hash here too from when the layer is waited for, or all have failed or differ** | Kept. It needs no timer, and a peer that does not know the request only refuses it |

With three servers, four validators and the keys in the proposal:

| ms | Commit | Second half | Servers' CPU, s |
|---|---|---|---|
| Before | 180; 140; 138 | 441; 349; 358 | 2.39; 2.29; 2.38 |
| After | **39; 52; 54** | 286; 277; 264 | 2.07; 2.13; 1.88 |

Those runs also had the next change, which is worth a round trip on loopback. If all three peers that are asked are frozen, the commit now pays for the whole second hashing, which used to overlap the validation.

## A spread state's timeline

Round trips were 50 ms and the hash BLAKE3, so that only the round trips show. Times are from the announcement on a validators' server, for 1,000 transfers, in three runs.

| ms | The steps after their offer | The steps beside it |
|---|---|---|
| The old leaves have come: the claim, the holders and a waiting request | 96; 110; 127 | 106; 112; 99 |
| The steps have come | 134; 134; 145 | **81; 83; 89** |
| The block is open | 138; 145; 158 | 112; 117; 104 |
| The layer is staged | 197; 207; 231 | 167; 179; 161 |
| The quorum, from the proposal | 270; 278; 283 | **216; 225; 235** |

The steps came last, and the look-up of the keys that the block only reads waits for them, as the layer does. Their offer says only how many slices there are. Origin and receivers now work that out from the announcement, and the offer only confirms it. That is one round trip, so 3 ms at the peak. Where the links were capped it gained nothing: the second half took 687; 686; 642 ms.

## What lost

| Tried, with capped links | Second half, ms, one run each |
|---|---|
| As it is: the layer is asked for after the steps and the old leaves | 687 |
| After the steps alone | 703 |
| At once. The layer came 35 ms sooner, and the block opened 165 later | 773 |

**More and smaller slices of the steps.** With 61 servers, a block of 1,000 has four slices, so four relays each send 4 MB. Dealing them so that no relay sends over 1 MB took the steps from 557 to 459 ms among 48 servers, but the half from 998 to 1,207. Those servers filled the six cores, so one pair says little, and it was taken out. It is worth a try on separate machines.

## What stands

- **Links bound the half.** With the cap, the layer is about half of what is left, and the last server stages it when the bytes allow. Every server still takes all of it.
- **The commit is 4.2 round trips on a whole state, and 4.7 on a spread one.** The quorum is 2.2 and 4.5.
- **On one machine, validators' own executions are the largest part:** about 16 ms each, or 6.5 s for 400, against about 3.5 s on five servers. Half is in the view's `get` and `write`, and most of that at their locks, which wait for stores that miss the cache.
- The servers' profile is flat. A third is the hash kernel, and no other function has over 3%.
- Builders take most of a whole slot's CPU, so 0.8 of it must come [from them](hashing-on-idle-cores.md).

## Tests

`building_views::a_named_list_takes_a_third…` in the server, `faults::whole_publishing` in the store, the tests of `fingerprinted.rs` and `cache.rs` in the client, and `building-views.test.ts`.
