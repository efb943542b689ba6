# One full server kept `admin history` from freeing a spread base's disks

**Found by** an independent model tester of the core. 0.2.0 does it too.

**How it showed.** Six disks filled until commits were refused, and the smallest was quite full. `admin history 2` succeeded and freed nothing, and commits were still refused 690 s later. Stopping that server cured it.

**Cause.** It could not apply the command, and went on reporting its old permit, which holds every holder's fold for 11 minutes. By the code, even that wait frees only a few layers: on a nearly full disk a server permits
no more than it has room to fold at once, and a laggard is passed over only up to what the others permitted 11 minutes before.

**Fix.** A server whose full disk has refused its writes for half of `lease_ms` reports no permit, and so is passed over like one that is down.

**Test.** `replica::copies::a_full_server_of_a_spread_base_holds_back_no_fold_and_catches_up_once_it_has_room`, for a voter and for a follower. In the tester's script commits went on after 31 s and 18 s.

**Cost.** Such a server loses its pins, and may have to copy the state and fetch its parts again, after 30 s where it had 11 minutes.

A server that still has its whole base during a `grow`, and one whose disk hangs, have [their own account](laggard-holds-back-folds.md).
