# One voter's short log made an archive copy the state, though two had the whole log

**Found by** an independent model tester of the core.

**How it showed.** An archive had been away for 40 blocks, and voter 1 had got a new disk meanwhile. After a restart of all, these two came up first. The archive copied at once, and lost those blocks for good.

**Cause.** One voter's "my log does not reach back" was enough, however many others had not answered.

**Fix.** A follower acts on it at once only if every voter has answered. Otherwise a voter that has a leader must have said so for 2 s, or on an archive for 30 s. A voter does not wait, since the cluster may need it to elect one.

**Test.** `replica::followers::a_follower_copies_nothing_for_one_short_log_while_the_other_voters_are_away`.

**Cost.** With a voter down, a follower that must copy starts that much later. A voter that stays away for longer still costs an archive its gap.
