# A revoked admin's `admin lost` was carried out

**Found by** an independent model tester.

**How it showed.** Two voters crashed just after a revocation that the third had missed. The revoked admin then ended their wait.

**Cause.** A voter that waits applies nothing, and the command checked no identity.

**Fix.** Before any fence, every voter that takes part checks the caller against its whole log, applied or not. The names are not added to those that the gate refuses, since the entry may never commit. So a waiting voter still shows that caller its status.

**Test.** `replica::revocation::a_revoked_admin_declares_nobody_lost_though_no_waiting_voter_has_applied_that`.

**Cost.** One more round of requests in that command.
