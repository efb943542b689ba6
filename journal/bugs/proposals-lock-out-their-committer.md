# A committer's own proposals kept it from committing or releasing them

**Found by** an independent model tester of the core.

**How it showed.** A sequencer on servers of 1 GiB sealed and published blocks until it was refused. `commit` of the oldest was then `overloaded` for 50 s, until the leases ran out and the proposals were lost.

**Cause.** A proposal's proved layer is charged at the count after it is made, so the identity stood above its share. Every call needs 32 KiB within the share, and the exception for a client that must get back to its work was only for one with forks.

**Fix.** That exception is for proposals too, and for [16 calls](full-share-behind-dead-connection.md). A commit's own memory always came from the headroom.

**Test.** `a_committer_whose_proposals_pass_its_share_…` in the server's `reclaim.rs`.

**Cost.** An identity past its share can renew its leases, and so stay past it. If the account fills, it is the one that gives way.

**Rejected.** Ending leases until the identity is within its share, which would lose the very proposals that it is about to commit.
