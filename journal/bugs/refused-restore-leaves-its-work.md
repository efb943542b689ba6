# A refused restore onto a holder could leave its work, which barred the next restore

**Found by** `backup_shares::a_missing_foreign_or_damaged_share_is_refused_and_named`, which failed in CI, and in 9 of 35 runs on contended cores. An independent model tester traced it, and wrote the script `refused-restore-leaves-its-work`.

**How it showed.** The error was `extents: Directory not empty`, and only a warning named the backup's damage. The marker stayed, so a restore from a sound backup was refused.

**Cause.** A restore takes four extents at once, and returned at the first error. That only asks the other three threads to stop. They still made files while the command deleted the directory, and the error of that replaced the real one.

**Fix.** `Holder::restore` closes its holder before it returns: it waits until the last thread has let go of the directory. So does `Holder::back_up`, whose next try could find the directory locked by its own threads. In `restore` and `import`, a failure to tidy up is now a warning, and the work's own error is reported.

**Not chosen.** To let the extents that are under way finish. That needs no waiting on a drop, but a refusal would come minutes late for large extents, and a later early return would bring the bug back.

**Test.** `extents::refusals` in the store's `faults`: one extent is refused while a write to another hangs, and the directory must be free on return.

**Cost.** A refusal waits for a write that hangs.
