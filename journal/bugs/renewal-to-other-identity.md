# Moving to a renewed certificate ended forks, calls and processes

**Found by** an independent model tester of the clients' fixes.

**How it showed.** All these came with the first fix of [renewed-certificate-refused-at-old-end](renewed-certificate-refused-at-old-end.md).

| Script | |
|---|---|
| `renewal-to-other-identity` | Files of another name, even a revoked one, made both clients close their working connections and lose all forks |
| `renewal-fails-calls-on-one-server`, `renewal-breaks-backup` | A plain renewal cut the calls in flight, and those that name a server are not sent again |
| `ts-renewal-check-ends-process` | A `tls` getter that threw was an unhandled rejection, which ended the user's process |

**Cause.** Any other certificate, and a pong, counted as a reason to close at once. In TypeScript nobody awaited the loop that read the files.

**Fix.** A connection is closed only for a certificate of the same name, and only in the last minute of its own, after which the server would cut it anyway. A certificate that cannot be read is no new one.
Letting calls finish on the old connection was not built: forks and subscriptions never finish.

**Tests.** `own_authority::another_identitys_certificate_in_a_clients_files_ends_none_of_its_forks`, and two in `access.test.ts`. One of those used to assert the move to another name.

**Cost.** The Rust client depends on `x509-parser`.
