# A voter whose log could not be opened on a full disk blocked a restart of all

**Found by** a model, reading the code.

**How it showed.** Only in a test: with its log gone and its disk full, a voter answered no survey, so the other two waited.

**Cause.** Opening the log writes, and a voter answered only once it was open.

**Fix.** On a full disk the log is only read, and is opened for writing when there is room. The voter answers meanwhile, and starts Raft only once the log is durable.

**Test.** `replica::room::a_voter_that_has_no_room_to_open_its_log_holds_up_no_restart_of_all`.

**Cost.** None.
