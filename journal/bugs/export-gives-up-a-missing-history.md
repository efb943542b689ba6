# A read gave up a stopped archive's missing history

**Found by** an independent model tester (`export-gives-up-a-missing-history`).

**How it showed.** `verify` and `restore` refused a copy of an archive that lacked its history. After one `export --data` or `run --data` on it, both passed, and the restored cluster called blocks 1 to 9 pruned.

**Cause.** Those commands opened a server's directory for writing. The check for a lost history ran only if `archive/` was there and empty, and the opening then recorded the history as ended, as `adopt` would.

**Fix.** Every opener passes through one check, only `adopt` records an end, and a command that reads opens the directory only for reading. See [the rule](../only-an-operator-ends-a-history.md).

**Test.** `directories::lost_histories::every_opener_refuses_a_directory_that_has_lost_its_history` and `directories::reading::a_command_that_reads_a_killed_server_writes_nothing`.
