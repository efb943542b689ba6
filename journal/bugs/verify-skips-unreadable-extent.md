# `verify` skipped an extent that it could not look at

**Found by** an independent model tester.

**How it showed.** With an `EIO` on an extent's directory, a damaged holder verified.

**Cause.** A failed look-up of the directory passed for its absence.

**Fix.** Opening a holder notes that failure as a fault.

**Test.** `cli::backup::an_extent_that_cannot_be_looked_at_…`.

**Cost.** None.
