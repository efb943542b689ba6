# An archive called blocks pruned in the first moments of a start

**Found by** reading, as a sibling of [restored-archive-is-believed-empty](restored-archive-is-believed-empty.md), and then shown on real processes.

**How it showed.** A restored archive started on an empty mount point, together with its founder. Of 60 reads of block 1 in a row, the first 3 were `block_pruned`, and the rest `unavailable`.

**Cause.** A store answers for a block that it has had without asking a leader. What the server may have on other disks began as nothing, and was filled in only after it had enlisted. And a follower could enlist before the leader had logged what it expects of the restored archives.

**Rule.** An archive doubts every block that it lacks until it has heard the present log. A leader logs no follower's enlisting before its own first archives.

**What stands.** Founders whose `first-holders.toml` does not name the archive know nothing of its blocks, and call them pruned themselves.

**Test.** `restoring_from_several::on_an_empty_mount_point_it_calls_no_block_pruned_at_any_moment_of_its_first_start`.
