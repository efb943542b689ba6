# Readers and a rival's large publication cost a builder its fork

**Found by** an independent model tester, in [the change for large blocks](../large-blocks.md). It was never released. Rank 2.

**How it showed.** On 1 GiB, a builder published 130,000 keys, four readers validated on its server, and rivals published elsewhere. The builder lost its fork, while three readers kept theirs.

**Cause.** A rival's publication may now take much of the forks' budget. When the account was over, a publication was dropped only if its publisher held the most. The builder held more, and was evicted.

**Rule.** An identity whose publications take over a twelfth of the account gives them up whenever the account is over. Smaller ones keep the old rule, so that no greedy client can stop the sharing of an ordinary block.

**Test.** `a_large_publication_gives_way_before_the_fork_of_one_who_holds_more`, in `admission/ledger/tests.rs`.
