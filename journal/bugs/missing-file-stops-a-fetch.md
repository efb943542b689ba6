# A half-fetched extent that had lost a file was never finished

**Found by** an independent model tester.

**How it showed.** The holder failed the same fetch for ever, and the extents behind it stayed short.

**Cause.** A copy that resumes took the files of its saved progress for present.

**Fix.** If a file of the tree in hand is missing, that tree begins again. Holders, state copies and backups share this code.

**Cost.** That tree of the part is fetched again.

**Test.** `faults::extents::passing_faults::a_fetch_that_has_lost_a_file_begins_again` in the store.
