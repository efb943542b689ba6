# `found` started a chain again, though the voters file showed that it had run

**Found by** an independent model tester, with the script `found-ignores-voters-file`.

**How it showed.** Three voters had empty data directories, as when their volumes are not mounted. `found` exited 0 on each, and the
same cluster gave block 1 other leaves.

**Cause.** `found` looked only at the data directory, which cannot tell a lost disk from a new one. The voters file can, and was not read.

**Fix.** `found` refuses if that file names this cluster, or is damaged or unreadable. Only a running voter writes it, so a `found` that
was cut short can still be repeated.

**Not covered.** The script's `snapshot` puts earlier data back on all voters at once. That is the loss of a majority, and outside the
assumptions. A log position in the voters file, saved now and then, would narrow it and not close it.

**Tests.** `replica::former_voters::a_voter_whose_file_shows_a_run_or_is_damaged_is_not_founded_again`, which failed before the fix, and
`cli::former_voters::voters_whose_volumes_are_not_mounted_are_not_founded_again`.
