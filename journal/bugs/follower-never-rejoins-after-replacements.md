# A follower never rejoined once all the voters that it knew were replaced

**Found by** an independent model tester of the core.

**How it showed.** Voters 1 to 3 were replaced in turn. A follower that had been down meanwhile, or was emptied later, found no leader and no donor, for good.

**Cause.** It asked only the voters of its store and its config. The fix of [empty-voter-never-rejoins](empty-voter-never-rejoins.md) rests on probes, which only voters get.

**Fix.** Every 8 s the leader hails the listed followers that it has not heard to be ready. One that is out of touch asks the caller for the roster, and `relay::upstream` includes the voters of a newer roster. Asking the other followers would not do,
since an empty one knows none. Sending the roster with the call made `peer` and `roster` import each other.

**Test.** `replica::former_voters::followers_rejoin_with_old_or_empty_disks…`.

**Cost.** A small call every 8 s to each follower that is down. A follower that was never listed still needs one live voter in its config.
