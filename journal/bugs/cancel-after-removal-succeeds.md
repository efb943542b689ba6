# A removal that had ended could be cancelled

**Found by** an independent model tester.

**How it showed.** `admin remove --cancel` said that the server stayed a holder, though its name was revoked. Its zone then counted a holder that was down.

**Cause.** The leader did not look at the revocations.

**Fix.** It refuses to reinstate a holder whose name is revoked. The log forgets a removed server's name, so this misses one that `issue server` did not name.

**Cost.** None.

**Test.** The test of removals in `crates/forkwood/tests/cli/operating_holders.rs` had asserted that the late cancel succeeds. It now asserts that of a removal that was interrupted, and that the late one is refused.
