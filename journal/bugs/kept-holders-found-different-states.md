# Servers that were restored from one source refused each other

**Found by** an independent model tester.

**How it showed.** Servers with both roles kept their extents, and the survivor had stopped some minutes before them. Every restore was "verified", and some servers then said for good that the others were "founded with another genesis".

**Cause.** Each host added its own extents to the sources. Where those were all the leaves, it moved the window up to their block, and elsewhere not. The window is part of what founders must agree on.

**Fix.** The restored chain follows from `--from` alone, as its revocations already did. The new leader moves the window once it has heard the holders.

**Test.** `cli::restoring_holders::a_voter_that_keeps_extents_which_are_ahead_is_founded_like_its_fellows`, which fails on the program before the fix.

**Cost.** A host's own extents no longer work out blocks that are only in a log, unless `--from` names them. The manual has always asked for that.
