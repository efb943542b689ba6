# A resumed backup lacked what was acknowledged before it

**Found by** an independent model tester of the tools.

**How it showed.** A backup was stopped while it built its index. Four blocks, a rewind and a finalization later, the same command reported a verified backup
whose tip was a dropped block.

**Cause.** A copy that has its window may end without its donor, which suits a server: it catches up from the log. The command decided whether such a copy was
stale by comparing block numbers, and a rewind lowers the tip's.

**Fix.** A backup never ends with the chain of an earlier run. It keeps the pieces if the donor still has the layers since, and fetches the chain again;
otherwise it starts again. The donor has confirmed the tip before that.

**Test.** `store/tests/faults/state_copy.rs`: `a_backup_that_was_cut_short_at_any_point_ends_with_all_that_its_donor_has_by_then`.

**Cost.** None to speak of: a stale copy was fetched again before too, after it had been finished for nothing.

Comparing log positions was the other way. It needs the donor's position in the protocol, and still has to copy again.
