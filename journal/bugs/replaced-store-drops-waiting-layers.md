# Replacing an archive's store lost the layers that waited for room

**Found by** an independent model tester of [their new place](full-archive-serves-nothing-after-copy.md), which caused it.

**How it showed.** After a full history and a copy, the manual's steps cost 33 blocks that the archive had served.

**Cause.** The steps saved `layers/`, but not `layers/window/`.

**Fix.** The manual's command and the refusals' save both.

**Test.** `cli::directories::healing::an_archive_that_is_emptied_as_its_refusal_says_…` now has a layer there, and fails on the program before the fix.

**Cost.** None.
