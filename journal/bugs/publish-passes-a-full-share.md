# Publishing took a committer to twice its share, and lost its oldest proposals

**Found by** an independent model tester of the server's budgets.

**How it showed.** On a server of 1 GiB, a committer sealed 61 candidates of 20,000 notes, which filled its share of 397 MiB, and published them one after another. Every publish succeeded, and it then held 801 MiB. The review ended 19 leases, the oldest first, so the commit of the first was `fork_not_found`. With 45 candidates, 9 were lost. The server stayed within `memory_bytes`.

**Cause.** `publish_proposal` reserved nothing. `keep_layer` charges the proved layer afterwards, which is as large again as the writes. The only gate was the call's own 32 KiB, which a committer with an open fork could already pass. Since [proposals give a way back](proposals-lock-out-their-committer.md), any committer could.

**Fix.** A publish is refused with `overloaded` while its caller's share is full, whether or not the call came in by a way back. Commits and releases still pass.

**Test.** `a_committer_whose_share_is_full_is_refused_a_publish_…` in `crates/server/tests/small_server.rs`.

**Cost.** A full committer must commit or release something before it publishes, or repeats a publish. The layers are still charged only once they are made, so it can pass its share by those under way.

**What was rejected.** To reserve an estimate of the layers first would be exact, but could refuse a healthy publish of a large block. To take back the way back for proposals would again keep a full committer from committing them.
