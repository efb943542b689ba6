# `found` dropped the revocations that `restore` had kept

**Found by** an independent model tester.

**How it showed.** Once `ca` also held the old authority, a revoked client committed to the restored cluster.

**Cause.** Whether they still mattered was judged once, by `ca` as it was during `found`.

**Fix.** [A certificate ends with its membership](../certificates-and-membership.md), rule 3.

**Test.** `cli::retired_keys::restored_revocations_bind_the_old_authority_and_no_later_one`.

**Cost.** See that entry.
