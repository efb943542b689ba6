# A slow name server halted the chain

**Found by** an independent model tester.

**How it showed.** While look-ups took 5 s, as glibc's do when its first name server is down, no server could dial another. One pause of the leader then stopped all commits. Clients said that the servers were silent.

**Cause.** The look-up was inside the dial's deadline, which is 2 s for a server and about one for a client. Each try threw the late answer away.

**Fix.** Dials share a look-up, which outlives them. A name that was found before gets 100 ms to show that it has moved, and otherwise its last addresses are used, also if the look-up fails. A client waits for a first look-up, and tries another server meanwhile. Servers, mirrors and the Rust and Python clients share `wire::Names`, and TypeScript has `transport/names.ts`.

A sibling: in Rust, an address that dropped packets hid a name's other addresses. The next is now tried after 250 ms, as Node.js does.

**Cost.** A name that is deleted is still dialled at its last address until the process restarts. The certificate and the server's id are checked there as ever. While look-ups are slow, a name that has moved is followed one look-up late. A client with no other server waits for a first look-up as long as the resolver does, even past `retry_ms`.

**Test.** `crates/forkwood/tests/cli/slow_names.rs`, `clients/typescript/test/slow-names.test.ts`, and `an_address_that_drops_packets_…` in `crates/proto/src/wire/names.rs`.
