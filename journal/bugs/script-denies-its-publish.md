# A script denied a publish behind a refused write

**Found by** an independent model tester, as a sibling that the fix of [closed-fork-denies-its-publish](closed-fork-denies-its-publish.md) had left. Rank 3.

**How it showed.** A publish landed, and its server died before the answer. The next write failed, since the fork was lost. The same `publish` line then said `fork_not_found`, while a reader had the block's witness.

**Cause.** A script holds back a publish behind a refused change by itself, so the fork's record of its publishes was never asked.

**Rule.** A publish that is not sent goes by that record. A first version asked it only if the fork was lost, and a tester got the same denial behind a mistyped write.

**Tests.** `a_refusal_denies_no_publish_that_is_in_doubt`, in `client/src/publishes.rs`, and `cli::lasting_clients::a_script_does_not_deny_a_publish_behind_a_write_that_its_lost_fork_refused`.
