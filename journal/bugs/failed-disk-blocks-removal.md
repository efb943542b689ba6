# A holder with a failed disk was never removed

**Found by** an independent model tester.

**How it showed.** The successor had every extent, and `admin remove` still waited for a read-only disk to delete them.

**Cause.** The planner forgot an unneeded holding only if its holder was silent, or no longer reported it.

**Fix.** A release that fails counts as a stall. The planner forgets the unneeded holdings of a failed holder, and of a retiring one that has been stalled for 5 s. It enters them again only if they are needed.

**Cost.** The files stay on that disk until it works again.

**Test.** `lasting_copies::a_removal_ends_though_the_leaver_can_delete_nothing` in the planner's simulation.
