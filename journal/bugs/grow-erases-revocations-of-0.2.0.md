# `grow` erased revocations beside servers of 0.2.0

**Found by** an independent model tester of the servers' fixes.

**Cause.** The fix of [grow-config-undoes-revocation](grow-config-undoes-revocation.md) put each server's list in place of the one in `--dir`, and a server of 0.2.0 lists none. A new holder then let the identity commit.

**Fix.** It only adds. **Test.** `growing::a_growth_keeps_what_was_revoked_and_moved_on_the_hosts`. **Cost.** A revocation must be taken back in `--dir` too.
