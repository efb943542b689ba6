# A new client did not ask a later voter at a known address

**Found by** an independent model tester, in the [fix for earlier voters](earlier-voters-lead-again.md).

**How it showed.** A later voter had the address of a follower that an earlier voter listed. Of 30 new clients that listed both, 14 and 19 took the earlier voter's tip.

**Cause.** A client asked only the configured addresses that the first answer left out.

**Fix.** It asks them all at once, in Rust, Python and TypeScript, and the latest membership wins. To stop at a majority of the first answer's voters would not do, since earlier voters all agree.

**Cost.** A start makes one handshake with each configured server, and takes `liveness_ms` longer if one is silent. One that refuses the connection costs nothing.

**Tests.** `cli::membership::nor_does_it_if_the_earlier_voter_knows_that_address`, and the case with a follower's address in TypeScript's `former-voters.test.ts`.

While it was expected to fail, the first had the follower's and the voter's addresses the wrong way round, so its client reached no later server at all. Only that was changed.
