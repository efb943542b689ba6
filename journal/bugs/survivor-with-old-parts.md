# A survivor that still had its old parts kept no holder

**Found by** an independent model tester, with the script `survivor-with-old-parts`, before any release had holders.

**How it showed.** The only surviving fork server had stopped just before a migration ended. The holders had every extent, and the other parts were deleted. `restore` succeeded on the voter, told each holder to move its extents aside, and could make no whole state.

**Cause.** Only a top alone counted as having left its leaves to holders.

**Fix.** So does a share whose map has holders, unless the sources have every part between them. Its own `extents/` may still be empty. One that never ran this release still does not: it knows neither the size of the extents nor the number of copies. That stands, with a test that is expected to fail.

**Test.** `migration::the_holders_are_kept_though_the_only_survivor_still_has_its_parts`.

## One that had missed the whole migration

**Found by** the test of the fix above.

**How it showed.** `restore` asked for "a holder of each part", though the holders had every extent.

**Cause.** The survivor's map had no holder, so nothing said that the leaves had moved.

**Fix.** A holder among the sources, or the one that is kept, says so and gives the size of the extents. The copies are those of the new cluster's config. A share alone is still refused: its operator may only have forgotten the other parts, and would found a cluster without leaves.

**Cost.** Such a restore needs one holder in `--from`.

**Test.** `migration::the_holders_are_kept_though_the_only_survivor_has_missed_the_whole_migration`, which was expected to fail, and now names a holder too.
