# A restore applied a rewind that was in doubt, and did not say so

**Found by** reading, and shown by an independent model tester.

**How it showed.** A cluster was lost with a rewind under way. The restore ended at block 3 of 8, and said only that blocks from 9 on might be missing.

**Cause.** The report counted only blocks among the entries in doubt.

**Fix.** It names such a rewind too.

**Test.** An assertion in the replica's `survivors::tests`, which was not seen to fail. The tester's script failed before, and passes.

**Cost.** None.
