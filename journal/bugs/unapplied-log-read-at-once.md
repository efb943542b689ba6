# A voter read all of its unapplied log into memory at once

**Found by** a model, reading the code.

**How it showed.** It was not seen on a running server. After a restart or a state copy, that can be gigabytes.

**Cause.** openraft gathers every committed entry before it applies the first, even from a lazy stream.

**Fix.** What it gathers has no submissions. The state machine reads those from the log as it goes, 4 MiB at a time.

**Test.** `what_raft_gathers_to_apply_holds_no_submission_but_every_change_of_voters`, in the log's tests. It fails with openraft's own way of gathering.

**Cost.** None.
