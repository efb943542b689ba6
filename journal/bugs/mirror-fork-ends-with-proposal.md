# On a mirror, a fork in use ended with its proposal

**Found by** an independent model tester. Rank 2.

**How it showed.** Once no member kept a proposal, its forks on a mirror were lost, with an error that blamed unreachable servers.

**Cause.** A mirror cannot keep a proposal alive, and applied the log's giving up as a member does.

**Fix.** A mirror now only closes the proposal and its published descendants to new calls. Open forks read on, and so does what they seal.

**Cost.** Those forks keep their memory, under their own leases and budgets.

**Test.** `server::mirrors::a_fork_in_use_on_a_mirror_outlives_the_members_copies_of_its_proposal`.
