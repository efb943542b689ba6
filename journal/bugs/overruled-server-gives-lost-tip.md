# A server with dropped blocks gave one of them as the tip

**Found by** an independent model tester.

**How it showed.** A follower had blocks that a `skip-catch-up` of 0.3.0 dropped, and returned after the upgrade. For a second it gave block 45 as the tip, in place of 20,000,008.

**Cause.** The read index was a bare count, which the entries of another history satisfy.

**Fix.** It names its entry. What a server had applied before it asked must not be after that entry, by index or by leader. That misses a lost history which is shorter, and onto which true entries are then applied. So a relay also names the entry before those that it gives, and the leader refuses a voter whose store was opened at an entry that its log lacks.

**What else was considered.** Comparing the entry once the server has reached it. But a new leader's read index may be an entry that is never committed.

**Cost.** A few bytes in each such message, and one look into the leader's index for each round of a voter.

**Tests.** In `replica::gone_back`: `a_follower_…` and `a_voter_with_a_longer_lost_history_gives_no_tip`. Their twins with a shorter history passed before the fix too, the voter's by a debug assertion in Raft.
