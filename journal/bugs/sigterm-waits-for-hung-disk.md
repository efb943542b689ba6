# A voter whose disk hung could not be stopped

**Found by** an independent model tester.

**How it showed.** It still ran a minute after two SIGTERMs and a SIGINT.

**Cause.** The stop waited without limit for the log's writer and the store's sync, and only the first signal was heeded.

**Fix.** The whole stop has 25 s, also after a failure of the replica, and then ends with an error. A second signal ends any command at once. One within a second of the first does not count, since `timeout` and shells send to both a process and its group. Neither runs on the forks' threads, which a hung disk may all hold.

A holder's stop waits for nothing, and `cluster down` kills after 20 s already.

**Test.** `a_server_whose_disk_hangs_gives_up_its_orderly_stop` and `a_second_signal_ends_a_stop_that_waits` in `cli::logs_and_signals`.

**Cost.** A stop that would have taken over 25 s now counts as a crash.
