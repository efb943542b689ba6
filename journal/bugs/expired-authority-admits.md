# An expired authority in `ca.pem` still admitted

**Found by** an independent model tester (`expired-authority-admits`). Rank 1.

**How it showed.** An admin whose authority had ended an hour before dropped a saved block. So did one under an ended intermediate that `ca.pem` had beside its root.

**Cause.** rustls makes each certificate in `ca` a trust anchor, and an anchor has no dates. Node.js checks them, so the TypeScript client already refused such servers.

**Fix.** `Authorities` in the protocol's crate is the one verifier of both ends, for servers and for the Rust and Python clients. It verifies by the anchors that have not ended. It also says when a chain ends, which is what closes an open connection and refuses its calls. The metric of expiry takes the earliest of the server's chain and all of `ca`.

Two things would otherwise have become outages:

- A client whose authority is renewed in `ca` would be refused at the old end, on its open connection. Such a connection is now ended at a random moment in the minute before, as a renewed server's links are.
- `init` gave its authority ten years, and every renewal ten more. A new authority now lasts as long as the longest certificate may. One that an earlier `init` made still ends after ten years, and the alert says so 30 days before.

**Tests.** `server::ended_authorities`, four tests.

**Cost.** A cluster whose authority has already ended stops at the upgrade. The changelog has the step. A handshake builds its verifier from the shared anchors, which copies their names.
