# A voter that 0.1.0 left late in a copy stopped the upgraded cluster

**Found by** an independent model tester.

**How it showed.** `serve` said that its `base/` or `layers/` might be another store's, and the other voters waited for it.

**Cause.** Such a copy was excused only while it had no top and no layers. The test of [the earlier fix](old-follower-in-late-copy.md) made up a directory with neither.

**Fix.** Beside `copying`, and with no `chain`, plain subdirectories are the copy's own.

**Cost.** A link or a mount must still be vouched for, as the refusal describes.

**Test.** `a_follower_that_the_first_release_left_while_it_checked_its_copy_joins` in `crates/forkwood/tests/cli/directories/healing.rs`, with files that 0.1.0 wrote.
