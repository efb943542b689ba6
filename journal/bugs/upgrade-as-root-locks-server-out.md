# `upgrade` as root left files that the service could not open

**Found by** an independent model tester of the tools.

**How it showed.** It exited 0, and the server then failed with "Permission denied" at each start.

**Cause.** The new files belong to whoever runs the command.

**Fix.** It refuses data whose `chain` is another user's, and names that user. The tester's script stops at that refusal. `serve` still upgrades as whoever runs it, since that user is the one who reads the result.

**Test.** `old_data::another_users_data_is_not_upgraded_into_files_that_they_could_not_read`, which shows the refusal only as root.

**Cost.** None.
