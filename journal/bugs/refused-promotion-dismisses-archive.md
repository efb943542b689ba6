# The only archive was forgotten when it was refused as a voter

**Found by** an independent model tester, by reading. Another then showed it.

**How it showed.** The only archive, a follower, was restarted as a voter, and `add-voter` was refused. The log then listed no archive, so its old blocks were `block_pruned`, and a backup without them was called verified.

**Cause.** A newcomer whose addition is refused or given up is dismissed, and that skipped the check which a removal makes.

**Fix.** A newcomer that has the last copy of some history is not dismissed. One that holds extents needs no check, since it stays in the map.

That alone mended only the backup, since clients were told of no newcomer. One that is an archive is now listed as a follower.

**Cost.** It remains a member, for which a restart of all voters waits, until it is added or `admin remove --drop-history` removes it.

**Test.** `the_only_archive_is_not_forgotten_…` in `crates/replica/tests/cluster/membership.rs`.
