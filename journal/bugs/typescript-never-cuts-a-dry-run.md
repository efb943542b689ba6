# TypeScript never cut a dry run into parts on loopback

**Seen** by an independent model tester. `dryRunInParts` gave 7,000 transactions as one part on every local cluster, where Python gave several. No answer was wrong. The client's own test asked for no more, so it had never run two parts.

**Cause.** Parts need a server within 10 ms. TypeScript judged that only by TCP's handshake, which it times in the background after a first fork, and never on loopback or for a lone server. Rust also takes a connection's ping.

**Rule.** A server is near by either, or if it is on the client's own machine.

**Tests.** In `building-views.test.ts`, the test of parts now needs more requests than a whole dry run makes. A second seals between parts.
