# A revoked voter still got every block, and still made a majority

**Found by** an independent model tester of access and limits.

**How it showed.** A voter was listed in `revoked` on every server. It went on getting blocks, and with the third voter dead, it and the leader acknowledged another.

**Cause.** Only the end that accepts a connection looked at the list, and the leader dials its voters.

**Fix.** The server gives its replica the same test for the peers that it dials (`Gate::for_dialling`). A revoked peer is refused after the handshake, and an open link's next read fails within a second of the list's change. Such a link also ends after either certificate does,
as accepted ones do.

**Considered.** The TLS verifier could refuse the name, but would not reach links that are open, and those to a voter stay open for good. Going by `node-ID` in place of the certificate would miss clusters with an authority of their own.

**Test.** `certificates.rs`: `a_revoked_server_gets_no_block_on_a_link_that_the_others_dialled`.

**Cost.** Each read of a dialled link polls one timer.
