# The monitor named revoked clients

**Found by** an independent model tester of the servers' fixes.

**Cause.** The fix of [grow-config-undoes-revocation](grow-config-undoes-revocation.md) added them to the status, all of which `/status.json` shows without credentials.

**Fix.** The monitor leaves them out. **Test.** `access::a_revoked_identity_is_turned_away_whatever_its_role` in the server. **Cost.** None.
