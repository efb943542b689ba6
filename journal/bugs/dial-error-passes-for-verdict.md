# TypeScript called a commit failed when it could not dial

**Found by** an independent model tester of the clients.

**How it showed.** A commit won, and its server died before the reply. The client could not dial the others, since a `via` entry had no port or its key was being renewed. It gave `invalid_argument`, and then `fork_not_found`.

**Cause.** The client's own error had a code that counts as a verdict when a server sends it. Rust's dialer did the same for an address without a port.

**Fix.** Whatever fails before a connection is made is `not_sent`, in both clients. Both check `servers` and `via` at `connect`, and TypeScript now checks `tls` there too.

**Test.** The first two tests of `clients/typescript/test/outages.test.ts`, and `an_address_without_a_port_is_refused_before_it_is_needed`.

**Cost.** Settings with a malformed address that was never used are now refused.
