# Fault tests that failed once on an overloaded machine

Each failed at a load of over 100 on 32 cores, and none is explained. No test was changed for them.

| Test | What happened | What was tried |
|---|---|---|
| `faults::pruning_outlasts…` | See [its own account](known-4-pruning-test-failed-once.md) | |
| `faults::large_blocks::the_leader_stays_while_the_largest_block_…` | The term rose by one. Its servers run in the test's process and left no log | With logs turned on it passed 7 of 7 runs, three at a time, at a load of about 90 |
| `faults::random_faults::followers_that_hold_no_part_…` | In the audit, one server answered neither a scan nor a ping for 780 ms, and the client called it silent | The same scan took 270 and 535 ms on two others just then. Neither that server nor the harness noted a pause. A connection's first read runs on the connection's own task, so a page fault there would hold up its pings; that is a guess |
