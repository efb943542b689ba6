# `restore` refused two holders that it should have kept

**Found by** an independent model tester, with the script `restore-refuses-own-holder`, before any release had holders.

**How it showed.** One had been down for all the life of a restored cluster, which was then lost too: "its extents are of the cluster X, and --from is of X". Another was among its own `--from`, which is to be the same on every host: "in use by another server".

**Cause.** A cluster counted as having had the extents only once the holder had run in it. And the command locked the directory twice.

**Fix.** The cluster that they were last passed to counts too. A kept holder is left out of the sources, since it lends its extents anyway.

**Test.** `restoring_holders::a_holder_is_kept_though_it_never_ran_in_the_lost_cluster` and `a_kept_holder_may_be_among_its_own_sources`.
