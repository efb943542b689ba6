# A test's frozen server answered on

This was the test's fault.

**Found by** repeating `bench_runs::reads_that_wait_for_a_frozen_server_and_fail_are_in_the_read_times` on contended cores. It failed in 2 of 31 runs: the validator had lost its fork, and yet no read had taken long.

**Cause.** The test sends SIGSTOP at the validator's first answer, and counts on the next request being a read. But one thread takes that signal, and the others run until that one has had a core. Both failed runs had the same counts, by which the validator got about nine answers, and not one. That the request which then hung had no read is inferred.

**Fix.** The test waits until every thread of the server has stopped. Its load, limits and assertions are the same. It then passed 70 of 70 such runs, which at that rate supports the cause and does not prove it.
