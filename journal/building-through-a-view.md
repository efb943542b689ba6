# Building a block through a view

## The problem

On a spread state a build of 8,000 transfers took 0.65 to 1.5 s, and one of 1,000 took 283 ms. The roofline is one hashing, about 0.55 core-seconds at two billion leaves, behind two fetches and three dry passes: about 0.32 s on four cores, computed. Between lay a second search for every key, cores that idled until the roots were asked for, and a key list that the proposer had to get to every validator.

**The times below are weak.** One server, six holders, the generator and a delay line of 2.2 ms a round trip shared four cores of a machine at a load of 20 to 40, with 8 million leaves. Variants took turns block by block. The counts are exact. A comparison on a quiet machine was cut off by its own time limit before it gave a figure, so it is still owed.

| One builder: median build (range), ms | 8,000, 7 blocks each | 1,000, 20 blocks each | Rounds of the writes | MB from holders, of 8,000 |
|---|---|---|---|---|
| Before | 591 (545 to 965) | 219 (133 to 420) | 63; 8 | 51 |
| Paths with the values | 561 (421 to 710) | 185 (102 to 376) | 1 | 33 |
| The same, with 8 rounds out and not 32 | 460 (391 to 641) | | 1 | |
| Paths, and hashing as writes arrive | 546 (405 to 830) | 140 (106 to 227) | 1 | |
| Paths, and `at` for `open` | 453 (362 to 728) | 172 (96 to 436) | 1 | |

With six builders, paths and `at` took the holders' replies from 240 to 160 MB a slot and their CPU from 2.7 to 1.7 s. The fork server's CPU did not change. Whether 32 rounds at once beat 8 is not shown: they are kept since they save three waits where holders have cores of their own.

## Fetching once

| Option | Verdict |
|---|---|
| The client names the keys that its dry pass wrote | A first pass reads every balance as absent, and so writes nothing. Three quarters of the keys come in that pass |
| Dry runs read on the fork | They would wait behind its writes and seals |
| A new form of `get` | The client can only guess from its last block, as the server can, and old clients would gain nothing |
| **The server fetches paths with a builder's lists, while that connection writes a third of what it reads in the tree** | Chosen. It samples 64 keys of each list. An unused path costs about half of what a used one saves, by their sizes |

The replies take only spare memory, and are charged to the identity as work that only saves time. They go at the roots, with the fork, or when a write needs the room. A mostly unused list outlasts one block, since it may have overtaken a seal. Readers and shared lists get none. The one round that the table shows was for the ends of the small trees, which now come with the list too.

A view's reads therefore go to its fork's server. Within 10 ms of a server, a dry run waits for the fork to open, to learn which that is.

## Hashing beside the writes

Hashing a whole point after each write would repeat the upper levels, about a fifth more by count. So only the levels that a changed leaf has to itself are hashed, if a core is idle. What was left at the roots fell from 190 to 50 ms, and from 60 to 34. Where all processes share the cores, the build gains little. **Forced on with six builders on four cores it lost,** 4.5 s against 2.2 in separate runs, which is why it needs an idle core.

A view's miss no longer waits for its last seal, unless that wrote the key. It reads the block beneath. This has tests by round trips, and was not timed.

## Round trips of a small block

| Step | Before | Now |
|---|---|---|
| Opening the tip | 1, and 2 between servers | 1, beside the first pass, with `at` |
| Two fetches | 2, and 2 to holders | The same |
| Writes and roots | 1, and 2 or more to holders | 1 |
| Publish | 1 | 1. The guide's builder, which asks for no roots first, has none |

Not built: sending a pass's misses while it runs, which would save about 4 ms of 320 in Rust.

## A key list by name

At the full peak, getting 0.87 MB of keys to 320 machines took 575 ms of a slot of 3.0 s. The validators' servers have the list by then, so a proposal can carry 37 bytes for each part, and `load_named` fetches the keys in one more round trip. **It was not timed on many machines.** Part of that cost was the generator's, whose one coordinator sends every proposal, and a real chain must still spread its transactions. If no server has the list, each validator makes a dry run. Verifying validators still need the whole list.

## Validators of large blocks: a loss

A profile at 200,000 transfers had an eighth of the client's time in misses on its tables. A linear table whose slots were loaded ahead is in the commit "Load a large view's table slots ahead, and fetch the trees' ends with its lists". These are µs a transfer of the example `timing`, in three alternate runs on a quiet 32-core EPYC.

| | Validator, 8,000 | Validator, 200,000 | Of that, execution | Builder's dry run and execution, 200,000 |
|---|---|---|---|---|
| The library's table | 1.55; 1.62; 1.84 | 2.31; 1.58; 1.85 | 1.57; 1.07; 1.28 | 5.80; 5.30; 5.06 |
| Loaded ahead | 1.73; 1.74; 1.56 | 2.13; 1.82; 1.89 | 1.23; 0.97; 1.07 | 5.50; 5.88; 5.44 |

Filling a table twice as large cost what executions gained, so it was removed. On that machine the old table's ratio is 1.49, 0.98 and 1.01, against the aim of 1.3. On a busy one it was 0.9 to 1.5.

## Overload

Builders that start on a tip which is about to move slow the block that is late. Making their requests bulk work [had gained nothing](overload.md), and a server that held back forks of the tip would delay rivals too. So the guide tells builders to leave an undecided block a whole period from when its own builders started, and `tip_after` waits for that. A block that never comes costs the next slot only the lateness that it had anyway.

At 80% of the period, with 2,000 transfers and 40 validators, 2 of 24 slots were missed after a slowing and 2 of 20 after a stop, where the release missed 9 and 2. A late slot's validation took 270 ms against 280 on time, where it took 341 against 269. That is one run each on a busy machine, with all of the above in the new one, and the release recovered there too, so it does not prove the cure.

## The panic

Past the limit, Rust's `keys_read` and `publish_keys` now give an empty list and note a refusal that nobody has heard. The next publish, seal or commit gives it, and a commit in doubt still gets its verdict.
