# TypeScript: a view's read failed if a write or a seal was called before its answer

This is also the account of [ts-view-refused-seal-get](ts-view-refused-seal-get.md).

**Found by** two independent model testers, of the connectors and of the TypeScript client.

**How it showed.** With the view's base pruned, `get` and then `put` of one key gave `block_pruned`. After a refused seal the same gave `fork_not_found`, on a view that then committed.

**Cause.** A miss goes to the base, and only on failure to the fork. By then the fork might have the later write, so the view gave the base's error instead.

**Fix.** Each miss leaves a read standing by with the writer. It is sent if the base fails, or just before anything else changes the fork, and so always sees the fork as at the call. Reverts that the fork has yet to hear of go first. Any failure of the base now turns to the fork.

**Considered.** The Rust view holds its later writes until the base has answered. Here the writer has no queue of its own to hold them in. `sharedValues` reads a fork's base whatever it wrote, but leaves the keys on the server, and a seal changes that base.

**Tests.** `call-order.test.ts`: "a read on a pruned base sees no later write…" and "a view reads on after a refused seal".

**Cost.** One more small read for each miss that is still unanswered when writes are sent. After a refused seal every miss goes to the fork, as before.
