# `cluster up` waited for a follower that could never serve

**Found by** an independent model tester. Rank 3.

**How it showed.** After a follower was removed and revoked, the next `cluster up` started it, and waited for it in vain.

**Cause.** The command took every server but a voter to join by itself.

**Fix.** It asks the first server that serves for the revoked names, and leaves those servers stopped. That came with [the revocation of removed servers](retired-server-keeps-its-role.md), which would have made the bug common.

**Cost.** One more call in `cluster up`.

**Test.** The end of `cli::retired_keys::a_removal_revokes_a_server_of_any_kind_dead_or_alive` brings a cluster up without two revoked followers.
