# Short requests wait for the block too

## Problem

[Readers' trails became private](readers-secrets.md). Until a published block opened on its server, each validator with an identity of its own then did a builder's whole work: 81 look-ups with their paths, and the hashing, in every request.
That work took the cores that were checking the block, so it opened later still. On 24 holders a slot took 7.1 to 7.3 s, against 6.0 to 6.8 s in 0.4.0.
[Long requests already waited](validators-before-the-block.md). Short ones did not, which was right while a server's validators shared one trail.

## The rule

1. **A block opens before its new roots are hashed.** By then the multiproof has hashed to the base's root, and the steps have been run on it. A fork follows only steps that it takes itself, so it gets what it would have worked out alone, whatever root was announced. The layer, and any extension, still wait for the root.
2. **A fork waits only if all its steps are the block's.** The sketch picks the candidates. Then the fork's past and its request are compared with the fetched steps: every tree, with values and padding. Long requests used to trust the sketch, and are now held to this too.
3. **Short requests wait only on readers' forks,** only where a server has three or more of them, and for 2 s a fork in all. They wait for the steps until 250 ms after the announcement.

On a whole base a long request or a match still waits for the roots. They rest on that server's disk, and it would ask for them next anyway.

## Options

| Option | Verdict |
|---|---|
| Wait on one sampled key | The prototype. A rival, or a validator that differs in a value, shares that key |
| Let builders' short requests wait once their steps compare equal | On paper. Builders that order one pool by fee start alike, so a publisher could stall its rivals. Validators that may commit race as they did in 0.4.0 |
| Go on until the steps are here, and wait only then | On paper. The steps take 20 to 40 ms here, and each validator would spend that on a builder's work |
| Put a fingerprint of each early step in the announcement | On paper. It saves a divergent validator those milliseconds, with a third kind of comparison |
| Bound the wait by the publication's age, as for long requests | On paper. That is 12 s once the steps have come, and begins again with each publication |
| Every reader waits | Built first. A lone validator lost a quarter of a second: see below |

A validator that diverges later than its first request does wait. Nothing tells it from the others until then, and it follows the block as far as they agree.

## Measured

12 million leaves on six holders, one builder, and the validators on a server of two cores. All else shared two more, on a machine with a load of 200 to 300. Clients were 3 ms away. One build without LTO switched the rules slot by slot.
*In the server* is the mean validator's look-ups, hashing and waiting for a core. It includes the wait for the block, and is far steadier here than the whole. Cells are medians, with the range.

Every reader waits, in 3 or 4 slots of each:

| Validators | Rule | Validation, ms | In the server, ms | Servers' CPU, s |
|---|---|---|---|---|
| 17 | Neither | 5,128 (4,136 to 6,544) | 1,924 | 12.8 (11.0 to 15.6) |
| | Open early | 4,786 (3,881 to 4,944) | 1,182 | 12.2 (11.8 to 12.9) |
| | Wait | 4,259 (4,149 to 4,985) | 1,132 | 10.6 (10.0 to 11.6) |
| | Both | 4,440 (3,750 to 4,607) | 890 | 11.3 (10.5 to 14.2) |
| 4 | Neither | 3,670 (3,602 to 5,223) | 992 | 9.7 |
| | Open early | 4,096 (3,474 to 4,417) | 793 | 10.9 |
| | Both | 3,569 (3,376 to 3,831) | 758 | 8.7 |
| 1 | Neither | 3,339 (2,973 to 3,370) | 508 | 6.9 |
| | Open early | 2,972 (2,756 to 3,073) | 476 | 6.8 |
| | Both | 3,061 (2,833 to 3,404) | 749 | 6.6 |

Again with 17 validators, in 5, 3 and 3 slots of each. No answer was wrong in any run.

| Run | Validation before, ms | Now | CPU before, s | Now |
|---|---|---|---|---|
| Every reader waits | 6,490 (3,965 to 8,162) | 4,579 (3,641 to 4,644) | 16.6 | 11.2 |
| The same, and a fifth diverge in the first twentieth of the block | 9,648 (7,718 to 10,635) | 6,896 (5,693 to 7,074) | 24.6 | 14.8 |
| **The kept rule,** with two racers | 6,402 (4,694 to 6,965) | 3,703 (3,366 to 4,065) | 14.5 | 10.5 |

Other programs took part of the two cores, which hurts the old rule most, so a quiet machine will show less. The kept rule was not timed with one validator.

A validator still loses 0.5 to 0.7 s at the start, where the steps alone are there after 20 ms. The multiproof comes after 0.2 s, and most of the rest is hashing it to the old root. Only a design that leaves that to the origin removes it.

## Wrong guesses

- That waiting always pays. It breaks even at about two validators a core, where the holders are idle. So 15 validators on eight cores will gain little time in their own server. What they spare the holders, 89 queries a request against 8, needs separate machines to measure.
- That a test of the guard could count the rounds of a validator beside the rival. It passed with no guard at all, since both gave up together. It now counts who had an answer before the proofs came.

## Tests

`faults::extents::waiting` in the store. They were seen to fail with no waiting, with the late opening, with no comparison, with none of the fork's past, with patient builders, with no racers, and with endless patience.
