# A server that copied the state from a newcomer gave up its parts

**Found by** an independent model tester.

**How it showed.** During a migration from 0.3.0, one follower was added. Three old followers then fell behind the log in turn, and each copied the state from it. Half of the leaves became unreadable, while `status` showed every server ready.

**Cause.** A copy kept the stride only if its donor was a share. A newcomer has a top alone, so the copier got one too, and its parts stayed on its disk unread.

**Fix.** Until holders have the leaves, a copy takes its cut from the parts on its own disk (`cut_of_a_member`). That also ends two siblings. A whole base no longer becomes a top alone when its donor is a share. And a share whose parts are older than the donor's top fetches them again, where it used to lose them. A top alone that finds strided parts beside it, which it can read, takes their stride when it is opened. So what 0.4.0 left unread is served again, and can be restored from.

**What else was considered.** Refusing a newcomer as a donor would stall a server whose other peers are all damaged or behind.

**Cost.** A share that is older than its donor's top cannot copy while no other copy of its parts answers. A *whole* base that 0.4.0 left unread is not taken up when it is opened, only by the next copy.

**Tests.** In `store::faults::extents::migrating`: `a_share_that_copies_the_state_from_a_newcomer_keeps_its_parts`, `parts_that_were_left_beside_a_top_alone_are_used_again` and `a_whole_base_and_a_share_that_copy_from_each_other_keep_their_leaves`.
