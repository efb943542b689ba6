# From the last write to the commit

## Problem

With transfers on 48 servers, validation took 1,255 ms, and what the report timed added up to 617. A profile on one machine had found that a block is hashed twice in a row on a whole base, and three times on a spread one.
It named five suspects: a layer that is offered only after the proof, keys that are searched twice, hashing that waits for the upload, the copy before `publish` answers, and a proof that each server repeats.

## Timing it

| Option | Verdict |
|---|---|
| A trace of events from every process | The profile had one. It needs clocks that agree, and a tool to read it |
| More parts in each request's timing | On paper. Most of the missing time is in no request |
| **The coordinator cuts the slot into steps, and each server counts when it ended its own** | Kept. The steps add up by construction. A server counts from the announcement, by its own clock, and the counters ride in its status |

A test checks that [the report's steps](../docs/reference/workloads.md#where-the-time-goes) add up to each slot. The generator's own messages are a step, since a proposal carries 0.8 MB of keys to every process.

## Method

Unless a section says otherwise: 32 idle cores of an AMD EPYC **without IFMA**, 8 million leaves, skewed transfers, three voters, and three rounds in turn with `b72e2a86`. A run has 4 to 7 slots, or 100 short ones.
"Four cores" pins each server to four of its own, with 30 validators. Each change had a switch, and was turned off alone. The first run on a cluster folds nothing and is about a tenth quicker, so a switch is compared only with other later runs.

## Rooflines

A block is about 400,000 hashes, and so is its proof. Here that is 1.38 s each. No server may learn who will propose before it has its roots, so all of this follows the proposal:

| | What must be done | Least | Measured |
|---|---|---|---|
| Whole, four cores | The origin's proof, and beside it each other server's hashing; 10 ms to commit | 355 ms | 380; 416; 363 |
| Whole, all on 32 cores, 400 validators | Those three hashings, and 5.5 s of the validators' own executions | 310 ms | 384; 394; 378 |
| Spread, the same with a fourth fork server | The proof, and a check and a hashing on each of three | 485 ms | 598; 626; 629 |
| 1,000 transfers with 4 builders, whole: the slot | 2.7 s on the servers and 0.8 s in the generator, as spent | 110 ms | 170; 170; 169 |

So half of `b72e2a86`'s validation is below the roofline on a whole base. On one machine the validators' own code is the largest part.

## All changes together

| p50 in ms | `b72e2a86` | Now |
|---|---|---|
| Validation, whole, one builder | 517; 402; 402 | 384; 394; 378 |
| The same on four cores | 434; 466; 417 | 380; 416; 363 |
| Validation, whole, 30 builders | 473; 390; 429 | 366; 372; 367 |
| Validation, spread | 1,157; 1,107; 1,294 | 598; 626; 629 |
| 200 ms slots, whole: the slot's p99 | 205; 190; 222 | 193; 195; 188 |
| 200 ms slots, spread: p50, with every slot missed | 386; 385; 395 | 341; 340; 347 |
| The default workload's slot | 4,245; 4,146; 4,502 | 4,025; 4,372; 4,267 |

The old spread base had six fork servers in two parts, and the new one has four and six holders. So most of that row's gain is the holders' design, and not this work. Only the row with 30 builders is without the early hashing below.

## Each change

| Change | By itself |
|---|---|
| **Hurried work takes idle cores.** It left a quarter of the threads to other work, even if there was none | On four cores the proof ends at 397 ms and not 459, and validation takes about 430 ms and not 474. This was the largest, and no suspect |
| **A multiproof is checked by subtrees.** The cores waited for each other at each level | Spread, on 32 shared cores: a runner has checked it at 319; 348; 330 ms, against 459; 460; 455. Validation gains only 17 to 68 ms, since the cores are the limit, and that pair has the first run's advantage. On four cores nothing, [as before](proving-commits.md) |
| **The layer is offered before the proof,** and on a spread base made before it | Not timed on idle cores |
| **`publish` copies a trail's indexes,** where it indexed each change again | Not timed on idle cores with its switch. With it, the copy takes 1 to 2 ms on 32 cores and 7 to 15 on four, beside the reading of the proof. A trail with reverts is still indexed again |
| **A view copies less,** and a cached `get` makes no future of its own | The generator spends 0.98 s and not 1.18 on 400 validators of 1,000 transfers, in one pair on a busy Intel machine. On the EPYC with 8,000 it is 5.5 s against 5.9 |
| **A request's lists are looked up side by side,** and a proposal's on all cores | Within the noise on four cores, in two runs. It should save round trips to holders, which was not measured |
| Old groups are read beside the hashing. A layer is neither joined before it is sliced nor after. The trees' proofs travel one after another | Not timed. They are a few milliseconds each on loopback, and the last needs a slow link to show |

## What lost

**Hashing behind the upload** (`df0492d2`, removed by "Stop hashing an executor's leaves behind its upload"). After each 8,192 items, idle cores hashed each changed leaf up to 16 levels below the top.

| | With | Without |
|---|---|---|
| Build on four cores, ms | 443 to 466 | 442; 455; 424 |
| 30 builders: validation, ms | 405; 422; 402 | 366; 372; 367 |
| 30 builders: the slot, ms | 1,854; 2,131; 2,217 | 1,740; 2,025; 1,987 |

Nearby the look-ups use the same cores, so nothing is hidden. The likely reason for the loss is that cores look idle as 30 builders start, and each then hashes hot keys and shared levels twice. It might still pay at a distance, which was not timed.

## Not built

| Idea | Why not |
|---|---|
| Announce the steps before the origin has hashed them | It would save a whole hashing on a spread base. But a proposer is chosen once it has its roots |
| A runner takes the origin's word for the multiproof | It halves a runner's work, and gives forks what their server has not checked |
| A runner checks only up to its own top, at level 12 | A quarter of the check at 2 billion leaves and under a tenth at 100 million, by arithmetic. Its layer would no longer be proved there |
| Remember where a builder's reads found their keys | Searches are 0.03 s of a builder's 0.68. On a spread base the second round is needed for the paths anyway |
| Make a published block's single writes known again | The default workload would upload 10 MB less of 55. It needs back the fork's list of writes and an encoding on each server, and the slot has not lost by it |

## Cheaper clients

A profile of eight builders has 70% of their server's time in the hash kernel, and no other symbol over 1.3%. Nothing was changed for them.
A run of reverts [had been mended](bugs/reverts-hash-each-step.md): its script spends 0.41 s on building and 0.20 s on 4,000 reverts.

A validator's values are now encoded with no list in between. In a short run a fifth of the servers' profile was TLS handshakes, which go on for the first slots, so such runs overstate a validator's cost.
With 1,000 transfers and the connections made, the threads that serve clients spend 0.46 ms on each validator.

**A crowd.** Executing a block costs the generator 14 ms a validator, so 10,000 would need 70 cores for a slot of 2 s. With `echo_share` most of them send only the requests of one that executed.
Three servers on a busy Intel machine carried 1,000 validators, of which 10 executed, in slots of 0.6 s. That took 3.9 s of the servers' CPU and 1.1 s of the generator's. With 12 validators the servers had spent 3.7 s at another time.
The target of 10,000 on five servers was not run.
