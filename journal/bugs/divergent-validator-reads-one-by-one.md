# A validator that left the proposal read one key at a time

**Found by** an independent model tester, whose two such validators stretched slots of transfers to 19 s.

**Cause.** Not the client's code. The manual's validator loaded the builder's list and executed, and the generator did the same. Each key that the list lacks then takes a round trip, which is four for a transfer. A builder that sends a short list does the same to every validator.

**Rule.** After its first miss, a validator makes one dry run of the transactions that are left. The manual, the tutorial, both examples and the generator now do so.

| Option | Verdict |
|---|---|
| A dry run after every `load` | Not built. It adds a pass of execution to each of 400 validators that need none |
| A dry run if the validator knows that it diverges | Not built. It saves up to four round trips more, but does nothing about a short list |
| The view does it by itself | It has neither the transactions nor `execute`. A new call that takes both would only hide these five lines, in three languages |
| **A dry run after the first miss** | Kept. A whole list costs one look at a counter for each transaction |

**Figures.** 1,000 transfers a block with `key_skew=1`, a million leaves, 8 validators with `divergent_share=0.25`, and four slots a run, old and new in turn. The servers were 0.5.0's, the generator a development build, and all shared four cores of a machine whose load was over 100. So only the counts are exact.

| | Before | After |
|---|---|---|
| Round trips and misses of 32 validations | 9,748 and 9,712 | 65 and 17 |
| Mean slot on three voters, ms | 1,164; 1,853; 1,000; 591 | 549; 646; 590; 497 |
| With three holders | 3,274; 2,192; 1,269 | 765; 686; 648 |

**Test.** `transfers_take_a_few_round_trips_with_prefetching_and_one_a_miss_without` in `crates/forkwood/tests/cli/bench_runs.rs`, which saw 5,520 misses in 24 validations before.
