# A killed upgrade later destroyed a store that 0.1.0 had gone on using

**Found by** an independent model tester of the tools.

**How it showed.** Killed just after its marker, an upgrade left a sound store of format 1. 0.1.0 committed twelve more blocks. The next upgrade put the old
drafts in place, and neither release could open the result.

**Cause.** The marker was the commit point, but 0.1.0 knows nothing of it.

**Fix.** The top is replaced first, and 0.1.0 refuses that. While the top is old, the drafts are opened together with the chain as it is. If they lack a block,
the upgrade starts again.

**Test.** `forkwood/tests/cli/upgrade.rs`: `drafts_that_lack_a_later_block_are_made_again_and_others_are_kept`.

**Cost.** None: the marker is as it was.

Two simpler rules lost. A digest of the chain in the marker does nothing for a marker of 0.2.0. Starting again whenever the top is old would delete the only
sound part after a killed upgrade of 0.2.0, which replaced the top last.
