# `restore` refused an archive that had lost its history, whatever it was given

**Found by** an independent model tester (`restore-ignores-allow-missing-history`).

**How it showed.** It failed with `--allow-missing-history`, and beside a backup that had every block.

**Cause.** Each source was checked for its history before the option or the other sources were looked at.

**Fix.** A restore reads such a source, and counts the history as lost blocks: those that the log lists, or for a directory that is no server's, all before the window. A link that leads nowhere is still refused, until it is deleted.

**Test.** `directories::lost_histories::a_restore_names_that_loss_unless_another_source_makes_up_for_it`.
