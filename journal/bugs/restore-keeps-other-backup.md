# A restore that followed a killed one kept the first backup's chain

**Found by** an independent model tester of the other testers' leads.

**How it showed.** A restore of Monday's backup was killed once its copy was checked. One of Tuesday's into the same directory exited 0, "verified", at Monday's
block.

**Cause.** A checked copy was installed without asking where it came from.

**Fix.** `unfinished-restore` has the backup's path, and another is refused. The same path may hold another backup by then, so a restore first deletes what the
earlier one left. See [what a directory is](../what-a-directory-is.md).

**Test.** `forkwood/tests/cli/backup.rs`: `a_restore_keeps_nothing_of_an_earlier_one_and_refuses_that_of_another_backup`, and `a_restore` in `cut_short.rs`.

**Cost.** A restore that was cut short starts from the beginning, as it nearly always did.
