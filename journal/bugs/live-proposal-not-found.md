# A live proposal was called lost

**Found by** an independent model tester of the Rust client, and by one who checked clients' histories.

**How it showed.** After one reset connection, a pause of 2 s or a drain of the sealing server, each call about an unpublished proposal gave `fork_not_found`. The next commit made it a block.

**Cause.** The client asked that server once, and then any other. No other can know a secret proposal, and a rule that chose the "more telling" of two errors preferred the stranger's `fork_not_found`.
Forks, reads and the other calls each had a copy of this.

**Fix.** One search, in `client/src/homes.rs`, serves all calls. It asks the proposal's home and the others by turns. Another server's `fork_not_found` is passed on only once the home refuses
connections or has been out of reach for `resume_ms`, which is what loses a fork. If the home answers and refuses, its own error is given after `retry_ms`. A home that is not listed has the list fetched first.

**Tests.** The cases under "Knowledge" in `crates/client/tests/call-rules.txt`.

**Cost.** A proposal whose home is silent is reported lost after `resume_ms` (6 s), where it took about 2 s.

**Considered.** Having a server answer `unavailable` whenever the home does not answer it. It would then say so for as long as a dead server is a member, and only the client knows how long it has waited.
