# Two voters of a distant zone never caught up after a pause

**Found by** an independent model tester, with the script `distant-zone-never-catches-up`.

**How it showed.** Two of five voters, near each other and 100 ms from the rest, were paused for 6 s on a spread state. At five blocks a second, with layers of 1.2 MB, their lag grew for ever.

**Cause.** Pieces were sized by the nearest peer, which was the twin, and so had 256 KiB. One layer was gathered at a time, with one piece a donor. That caps a server at donors × 256 KiB a round trip.

**Fix.** [Each donor's way is filled by its own distance, and layers overlap.](../returning.md#the-ways-from-the-donors) The script's voters were ready after 9 s, where 6e1a1f58 fell from 38 to 87 blocks behind in 51 s.

**Sibling.** Donors held back the pieces of a returning voter that every commit needed. It gives way now only while the other voters that are well are a majority. The tester's `throttle.py` had it ready after 10.6 s, and now after 1.0 s.

**Tests.** In `gather`, `a_distant_donors_way_is_filled_with_several_layers_though_another_donor_is_near` and `no_way_idles_between_layers_and_none_gets_more_than_fills_it`, which count round trips. In the replica, `each_donor_has_its_own_distance_which_follows_a_new_route_and_no_brief_queue` and `a_returning_voter_gives_way_only_while_the_others_are_a_majority`. No test in the repository has real processes in a distant zone.
