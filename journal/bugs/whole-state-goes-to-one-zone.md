# A whole state was given up for holders of one zone

**Found by** an independent model tester, from the manual's "Only a restore can undo that".

**How it showed.** Five voters had the whole state. Three holders were started in one zone, and the voters deleted their leaves. The loss of that zone then lost the state. Our first answer was a warning in `status`, which came when it was too late.

**Cause.** The planner counted the copies, and not their zones.

**Fix.** Whole bases stay until every extent has lasting copies in two zones, unless there is to be one copy. The chain goes on meanwhile, as it does with too few holders. A migration from parts does not wait, since it folds nothing until it ends.

**Test.** The planner's simulation, `lasting_copies::whole_bases_are_not_given_up_for_copies_that_all_lie_in_one_zone`, which fails without the fix.

**Cost.** An operator with one site has to give its holders two zones' names or more.
