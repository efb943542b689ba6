# `admin drain --force` of a holder succeeded and marked nothing

**Found by** an independent model tester. A sibling of [the paused holder's drain](drain-of-paused-holder-is-forgotten.md).

**How it showed.** With three holders and three copies, `drain 2 --force` succeeded, and then so did a plain `drain 3`. With both stopped, the chain halted.

**Cause.** For a server that only holds, `PrepareStop` is both the check and the mark, and `--force` skipped the request.

**Rule.** `--force` skips the check and never the mark. It sends `PrepareStop` with the loss of copies accepted, and fails if the holder does not take the mark. The planner reads the same mark, so it too knows of the stop.

**Not chosen.** To skip every server's check by that field. A fork server takes its mark directly, with no leader, and needs no such request.

**Cost.** A forced drain of a holder needs a leader and the holder's answer.

**Test.** `cli::draining::a_holder_that_is_drained_by_force_counts_as_stopped`.
