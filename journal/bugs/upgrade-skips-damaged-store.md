# `upgrade` said "needs no upgrade" of a damaged store

**Found by** an independent model tester of the tools.

**How it showed.** With a bit flipped in the top's manifest it exited 0, and left a store of format 1 that did not open.

**Cause.** Anything but a sound manifest of format 1 counted as the present format.

**Fix.** Only a sound manifest of the present format does.

**Test.** `forkwood/tests/cli/upgrade.rs`: `a_damaged_or_missing_manifest_is_not_taken_for_the_present_format`.

**Cost.** None.
