# An admin kept its role after its authority was retired

**Found by** an independent model tester.

**How it showed.** New connections were refused, and an open one rewound the chain four leases later. The same followed the end of an intermediate certificate.

**Cause.** The gate kept only the name and the end of the first certificate.

**Fix.** It keeps each connection's chain, in both directions. The identity expires with the earliest certificate, and the chain is verified again whenever the files change. Clients do not yet verify their open connections to servers again.

**Test.** `server::own_authority::{a_connection_ends_when_its_authority_is_no_longer_trusted, a_connection_ends_after_its_intermediate_certificate}`.

**Cost.** A chain's bytes for each connection, and one verification of it for each change of the files.
