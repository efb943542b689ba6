# `verify` called a share sound, and did not say that it had left the lists out

**Found by** a model reading the documents.

**Cause.** An indexed tree's list runs through all parts. `verify` already checked it whenever all of a tree's leaves were in the directory, as in a backup, but no test showed that, the manual denied it, and a holder's verdict was silent.

**Fix.** A holder's verdict says what was not checked, and to verify a backup for it. On a share, each leaf is still hashed to the roots and must link to a larger key. No check of one share can do more: a wrong link's target is on another disk.

**Tests.** `verify::a_broken_list_is_found_in_a_spread_base_that_has_every_part`, which passed before too, and `backup::a_holder_that_has_lost_a_part_does_not_verify` for the words.

**Cost.** None.
