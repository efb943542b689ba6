# TypeScript: a server behind a slow downlink was taken for silent

**Found by** an independent model tester of the clients, with no fault.

**How it showed.** At 16 or 25 kB/s, no answer above 16 kB ever arrived. Reads were `unavailable` and forks were lost, though the link never paused.

**Cause.** The sign of life was the TLS socket's `bytesRead`, which moves only once a whole record of 16 KiB is decrypted. The Rust client counts below TLS.

**Fix.** So does this one now (`bytesReceived` in `transport/socket.ts`).

**Test.** `networks.test.ts`: "a slow download is not taken for a dead connection".

**Cost.** It reads a private field of Node.js. Should that go, it counts as before, and the test fails.

**Considered.** Dialling TCP apart and laying TLS over it. That is public, but changes how every error of a dial arrives.
