# A removed voter that was left running kept a follower from rejoining

**Found by** an independent model tester of the replica's fixes.

**How it showed.** The follower was down while all voters were replaced twice. It stayed out until the first voter, removed long before, was stopped.

**Cause.** The leader [hailed](follower-never-rejoins-after-replacements.md) only followers whose load reports it lacked, and the removed voter passed this one's on.

**Fix.** It hails all that are not ready. **Test.** `replica::former_voters::a_follower_rejoins_though_a_removed_voter_passes_its_reports_on`. **Cost.** None.
