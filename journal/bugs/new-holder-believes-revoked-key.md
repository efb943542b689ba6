# A holder's first start believed a revoked key

**Found by** an independent model tester (`new-holder-believes-revoked-key`). Rank 1.

**How it showed.** A founded holder that had never run gave its leaves to a removed server's key, which led alone on a copy of the voter's data.

**Cause.** A server was [wary](starting-server-believes-a-forger.md) only if it had saved voters, and `found`, `restore` and release 0.5.0 save none on a holder. That entry called the gap "the first seconds after its founding". It lasted until the holder reached a true voter.

**Fix.** A server is wary if it starts with data, in either role. With no saved voters it goes by those of its config. That covers the first start after a founding, a restore and an upgrade alike.

**Test.** `retired_keys::starts::nor_does_one_that_starts_for_the_first_time` failed before. Its first form failed in 3 of 56 crowded runs with the fix: the follower had answered the commit, and the holder was killed before the voter had applied it. To list only the voter in the config did not help, since a client learns the others. It now waits until the voter has the block. It still failed in 2 of 40, for [a second cause](signal-cuts-an-orphans-stop.md).

**Cost.** A holder of 0.5.0 whose config names only voters that have since been replaced now waits at the upgrade, and says so. It needs a live voter in its `members`.

**Not covered.** A server whose store is too damaged to open is not wary, since it has no saved voters to go by and nothing to give until it has been repaired.
