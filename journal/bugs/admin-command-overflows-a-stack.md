# An operator's command overflowed a test's stack

**Found by** the replica's `membership::a_dead_voter_is_replaced_and_the_leader_removed`, in the first full run after a removal began to revoke.

**Cause.** The command's future had grown, and a caller that nests a few of them held them all on its stack.

**Fix.** `Replica::admin_accepting` boxes it.

**Test.** That test, unchanged.

**Cost.** One allocation for each command.
