# A follower that 0.1.0 left in mid-copy was refused by `upgrade` and `serve`

**Found by** an independent model tester of the tools' fixes.

**How it showed.** The follower was stopped during its first copy, and the cluster was upgraded. Both commands exited 1 until the directory was emptied.

**Cause.** The new rule that a server replaces only its own files knew how 0.2.0 marks a copy, and not that 0.1.0 kept a file `copying` at the top.

**Fix.** `Inspected::has_a_cut_copy` knows both, and `upgrade` passes over such a directory.

**Test.** `directories::a_follower_that_the_first_release_left_in_mid_copy_joins`.

**Cost.** None.
