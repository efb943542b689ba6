# A successor's config revoked the running cluster

**Found by** an independent model tester.

**How it showed.** Put over a running voter's, it revoked all of that cluster's servers.

**Cause.** [Following `revoked`](listed-name-is-not-revoked.md) did not ask whose config the file was.

**Fix.** Another cluster's config is ignored.

**Test.** None yet.

**Cost.** None.
