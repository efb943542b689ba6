# A burst of requests broke streams that should have waited

**Found by** CI, where the set-up of `idle_clients_that_have_waited_out_…` never ended.

**How it showed.** 168 readers each sent a request of 256 kB. In a traced run 24 ran and 70 waited. The other 74 streams were reset, with no fork lost. The shipped clients resume, but the test's does not.

**Cause.** Requests that can wait filled the headroom for small messages to the brim, on top of what was reserved for running work. Bytes that have arrived cannot wait, and had the same ceiling, so their streams were broken. Whether that happened depended on the order in which the connections were read.

**Fix.** What has arrived may borrow against running work, up to M/64 (`Ledger::take_arrived`). Only what clients hold can now break a stream.

**Rejected.** A higher ceiling for arrivals in any case. Once messages alone pass the old one, small claims end forks after 0.1 s, which is worse than a resume.

**A second race, in the test.** It waited until all but 24 requests were in line. With fewer readers over 24 responses fit, so that held only while the first were being made. It now waits until every request has run or is in line, which also shows any broken stream.

**Test.** `requests_that_wait_for_running_work_break_no_stream_…` in `ledger/tests.rs`, and that wait in `frozen.rs`.

**Cost.** For as long as that work runs, a full server may use M/64 of the M/10 that is set aside for sockets and the allocator.
