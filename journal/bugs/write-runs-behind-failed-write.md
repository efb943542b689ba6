# A replayable TypeScript fork ran a write behind one that had failed

**Found by** an independent model tester of the clients.

**How it showed.** A write on a frozen fork was `unavailable`. After the commit's verdict, the next write succeeded and took its place.

**Cause.** The server ends such a fork, and the replayer rebuilt it without the write.

**Fix.** As in Rust, a change that fails for anything but its content ends the replayable fork, which then only learns its commit's verdict.

**Test.** The last test of `clients/typescript/test/outages.test.ts`.

**Cost.** None.
