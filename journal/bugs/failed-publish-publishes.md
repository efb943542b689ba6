# A publish failed as `fork_not_found`, and published

**Found by** an independent model tester of the Rust client, and by one who checked clients' histories.

**How it showed.** The link to the sealing server stalled for 2.5 s. `publish_proposal` said that the proposal was lost. The request then arrived, and another identity read and committed the secret block.

**Cause.** The call dropped the note that a copy may have arrived, and reported another server's `fork_not_found` ([live-proposal-not-found](live-proposal-not-found.md)).

**Fix.** The home is tried again for `resume_ms`. If a copy may have arrived, any failure is `outcome_unknown`. The helper that commits use would not have done: it takes `fork_not_found` for a verdict,
and no log decides a publish. `release_proposal` had dropped the same note.

**Test.** "a publish that may have arrived is not called failed" in `crates/client/tests/call-rules.txt`.

**Cost.** `publish_proposal` and `release_proposal` can give `outcome_unknown`.
