# An admin command failed with a definite code after it had taken effect

**Found by** an independent model tester, as a lead, and then shown by a test. Rank 3.

**How it showed.** The leader's disk filled between a removal and its revocation. `admin remove` said `storage`, which promises that nothing has changed, and the server was out.

**Cause.** A command of several steps passed on the error of a later step as its own. So did `admin lost` once some voters had saved the fence, `retire` and `admin remove` once extents were moving, and `admin drain` once the server took no forks.

**Fix.** After its first step, each goes by the rule of commits: an error that is no verdict becomes `outcome_unknown`. A server first sends the order again for 10 s, so that a new leader can finish it.

**Tests.** `cluster::revocation::a_removal_is_not_refused_if_the_disk_fills_…`, and one more assertion in `cluster::lost::nobody_goes_on_until_all_have_synced_the_fence`. The steps of the client and the command line have none.

**Cost.** A command that the leader cannot log may take 10 s to fail.

**Still so.** `admin lost` is `invalid_argument` if a voter restarts under it, though the others may have saved the fence. It says to give the command again.
