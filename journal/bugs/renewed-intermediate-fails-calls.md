# A client that had renewed its intermediate was refused for 5 s

**Found by** an independent model tester.

**How it showed.** About 50 commits failed at the end of the old one.

**Cause.** Since the fix of [retired-authority-stays-connected](retired-authority-stays-connected.md) servers counted the whole chain, and clients only their own certificate.

**Fix.** The Rust and TypeScript clients, and a server's links, reconnect before the end of any certificate that was renewed. TypeScript has no test of that.

**Test.** `server::own_authority::a_client_with_a_renewed_intermediate_outlasts_the_old_one`.

**Cost.** None.
