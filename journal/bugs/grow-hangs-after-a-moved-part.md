# `grow` never ended once a part had been moved on the hosts

**Found by** an independent model tester of the tools.

**How it showed.** The new holder got its parts and the others let go, but the command waited for ever.

**Cause.** It planned from the stale configs in `--dir`, and waited until each older server had exactly the parts of that plan.

**Fix.** It plans from what the servers hold ([grow-config-undoes-revocation](grow-config-undoes-revocation.md)), and waits only until the older ones lack what the new ones took.

**Test.** `growing::a_growth_keeps_what_was_revoked_and_moved_on_the_hosts`, which hangs without the fix.

**Cost.** None.
