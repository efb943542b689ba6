# A read during an outage ended a TypeScript view

**Found by** an independent model tester of the clients.

**How it showed.** A `get` or a `load` during an outage of 38 s lost the view and its writes, while an unused view went on.

**Cause.** After three rebuilds that reached no server, the replayer ended, though only reads were waiting.

**Fix.** As [in Rust](rust-read-view-does-not-move.md): those reads fail as `unavailable`, and the next call tries to rebuild again.

**Test.** "a read that no server answers fails alone" in `crates/client/tests/call-rules.txt`.

**Cost.** None.
