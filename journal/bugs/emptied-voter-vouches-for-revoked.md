# An emptied voter made a starting holder serve a revoked voter

**Found by** an independent model tester. Rank 1.

**How it showed.** Voter 1 was replaced in its sleep while the holder was down. Then voter 2 lost its disk, and the others were down. The holder started, and gave voter 1 leaves.

**Cause.** Any majority was taken to have the entry that ended a membership. Voter 2 counted, though it had no log. A voter that was put back from a snapshot would have too.

**Rule.** The question is the one that a starting voter's survey answers, so its clauses decide (`survey::shows_member`). The longest log names the voters. Only a sound voter counts: it has its log and its voters file, and the log is as new as the file. Those that count must include one of every majority.

That is never more than the survey or `admin lost` needs, so no cluster that could elect a leader waits for it. Half of an even number of voters is enough for both.

**Not chosen.** That a voter with no log gives no answer. It would miss an old disk, and the voters file of an emptied voter still shows that the voters have changed.

**Tests.** `cli::retired_keys::starts::an_emptied_voter_does_not_make_a_holder_serve_a_revoked_one` failed before. The unit tests in `raft/admission.rs` have the old disk.
