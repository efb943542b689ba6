# Holders that nobody could call counted as copies

**Found by** an independent model tester.

**How it showed.** Three holders were started behind a closed port. They fetched the whole base, the voters deleted theirs, and every read and commit failed. `status` showed all as ready, and no extent as short.

**Cause.** A holder opens every connection by which it reports, fetches and folds. Only reads go the other way.

**Fix.** The leader pings each new holder before it joins, and sixteen of the others a second. If it fails, it asks the other voters to try. After five misses in a row the holder's reports are ignored, so it is silent, and is made up for.
To ping all each second would double the leader's connections. The price is that among 1,000 holders it takes a minute to notice.

**Test.** `cli::failing_holders::a_base_is_not_given_…` and `a_holder_that_can_no_longer_be_called_…`.

**Within that minute, `uncallable-holder-counts`.** Such a holder still counted as a copy, and another could be released for it. A drain or a removal already asks the twins itself. The leader now leaves a release out of its plan until each holder that is assigned the extent has taken a call since the release was first due. A move so ends about a second later. `status` may still show the extent as whole for that minute, as it does for a holder that has just died. The test is `replica::holders::no_copy_is_released_for_a_holder_that_has_just_become_uncallable`.
