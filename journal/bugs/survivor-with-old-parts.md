# A survivor that still had its old parts kept no holder

**Found by** an independent model tester, with the script `survivor-with-old-parts`, before any release had holders.

**How it showed.** The only surviving fork server had stopped just before a migration ended. The holders had every extent, and the other parts were deleted. `restore` succeeded on the voter, told each holder to move its extents aside, and could make no whole state.

**Cause.** Only a top alone counted as having left its leaves to holders.

**Fix.** So does a share whose map has holders, unless the sources have every part between them. Its own `extents/` may still be empty. One that never ran this release still does not: it knows neither the size of the extents nor the number of copies. That stands, with a test that is expected to fail.

**Test.** `migration::the_holders_are_kept_though_the_only_survivor_still_has_its_parts`.
