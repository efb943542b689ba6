# A commit of a proposal got the verdict of an earlier, dropped call

**Found by** an independent model tester of the Rust client.

**How it showed.** A timeout dropped `commit_proposal`. Any time later, the same call gave `stale_base` though the parent was the tip, or a block that a rewind had dropped.

**Cause.** The client kept a dropped call's attempt, and the next call used it as its own. An attempt's verdict never changes. Concurrent calls shared one attempt too.

**Fix.** `client/src/doubts.rs` serves commits of proposals and rewinds. An attempt is used again only if its caller was told `outcome_unknown`, and only by a call with the same arguments.
One whose call was dropped is settled with `Outcome`, so that it cannot land behind a refusal, and the call then makes its own. An attempt belongs to one call at a time, so nobody bars one that is under way.
A replayable fork's commit behind a dropped one had the same fault, and now tries anew after a refusal.

**Tests.** The cases under "Attempts" in `crates/client/tests/call-rules.txt`.

**Cost.** One more round trip and log entry, for the first call after a dropped one.
