# A commit that landed late had no witness

**Found by** an independent model tester of the clients.

**How it showed.** A node's commit of A was in doubt, and its source replaced A by B. A landed after the node had begun on B. All nodes then refused B.

**Cause.** The node saved one hash of a commit that it had begun. B's overwrote A's, and any sync cleared it.

**Fix.** It saves all of them, until it has synced a commit that is new to it. None can land behind that.

**Test.** `a node is a witness of its commit that lands after it has tried another`, in `reorgs.test.mjs`.

**Cost.** 32 bytes for each block that was tried in vain.
