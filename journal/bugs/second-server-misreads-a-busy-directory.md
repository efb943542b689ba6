# A second server could be refused with "No such file or directory"

**Found by** one failure of `directories::owners::a_voter_that_is_rebuilt_keeps_a_second_server_out_of_its_directory_throughout`, in a run of all tests on contended cores.

**How it showed.** A second server on the directory of a voter that was being rebuilt exited with `storage: No such file or directory`, and not with "in use". It changed nothing.

**Cause.** A server that root starts first asks whose the directory is. It listed the names, and looked at the first that is a store's. That can be a superblock's temporary file, which the running server had renamed meanwhile. The failure named no file, so that it took this path is inferred: the other reads before the lock name theirs. `Options::claim` had the same kind of fault, since it inspected a directory before it locked it.

**Fix.** A name that has gone is passed over, and a directory is locked before it is inspected.

**Tests.** `the_user_of_a_directory_is_found_while_its_server_saves_a_superblock` and `a_directory_in_use_is_refused_as_that_whatever_its_user_is_changing`, in the crate `state`.
