# The only copy stayed on a drained server with both roles

**Found by** an independent model tester, beside [a related bug](last-copy-stays-on-drained-holder.md), whose file has more.

**How it showed.** After `admin drain`, `copies=1` and the approved stop, 6 of 9 extents were unreadable.

**Cause.** A fork server's mark of a drain never reached its holder's report.

**Fix.** The report has it.

**Test.** `cli::failing_holders::fewer_copies_leave_none_…`.

**Cost.** Such a release waits until the server is back.
