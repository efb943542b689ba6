# Two replacements of one voter both reported success

**Found by** an independent model tester of the tools.

**How it showed.** `replace-voter 1 4` and `replace-voter 1 5` at once both said that they had replaced server 1, and left four voters. `replace-voter 3 2`, with 2 a voter already, said so too and left two.

**Cause.** The old id was checked only before the newcomer caught up, and the new id never.

**Fix.** The check that [runs in turn](two-removals-at-once.md) just before the verdict refuses a replacement unless the goal has the old voter and lacks the new one. Deciding it when the entry is applied
would have changed the meaning of entries that are in logs already.

**Test.** `replica::membership::a_replacement_always_swaps_one_voter_for_one_newcomer`. It failed before the fix.

**Cost.** None, now that the loser's server is [dropped at once](refused-newcomer-blocks-restart.md).
