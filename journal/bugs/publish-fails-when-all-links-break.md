# A publish gave up when all links broke together

**Found by** an independent model tester of certificate renewals.

**How it showed.** When the servers' old certificates ended, all their links were cut at once, and a publish in flight gave `outcome_unknown`, though new links worked at once.

**Cause.** Each peer was asked for a copy only once.

**Fix.** While there is no copy, all are asked again, after 50 ms and after 400 ms more, within the same 5 s.

**Test.** `a_publish_outlasts_the_breaking_of_all_links_at_once` in the store's `lost_proposals.rs`. It fails the requests itself, and has no certificates.

**Cost.** A publish that no peer can copy fails later: after three rounds, and at most 5 s.
