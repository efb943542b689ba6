# The only copy was left on a drained holder

**Found by** an independent model tester.

**How it showed.** After `admin drain 4` and `admin set copies=1`, the holders in service deleted everything.

**Cause.** The planner never saw the mark of a drain.

**Fix.** A holder's report has the mark, and a release needs a majority of the copies on holders that are not draining.

**Cost.** Such a release waits until the holder is back.

**Test.** `lasting_copies::nor_on_one_that_is_drained` in the planner's simulation, and `cli::failing_holders::fewer_copies_leave_none_…` for a server with both roles.
