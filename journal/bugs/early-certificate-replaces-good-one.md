# A certificate that was not valid yet replaced a good one

**Found by** an independent model tester.

**How it showed.** No new client could connect, and there was no warning.

**Cause.** [Only its end was checked](expired-files-replace-good-ones.md), since files were tried once.

**Fix.** Both dates are checked, and refused files are tried again every second.

**Test.** `proto::reloading::a_change_that_comes_too_early_is_taken_in_its_time` covers the retry.

**Cost.** None.
