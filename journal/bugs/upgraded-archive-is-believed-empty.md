# An upgraded archive whose disk was late was believed to have no old blocks

**Found by** an independent model tester.

**How it showed.** An archive of 0.2.0 or 0.3.0 had its first start under 0.5.0 before its disk was mounted. Old blocks were `block_pruned`, a backup lacked them in silence, and `admin remove` shed their only copy.

**Cause.** Those releases logged no range, and the log took that for an empty history.

**Fix.** When such a follower enlists, the log takes it to have had every block. That ends once it runs with a history from before 0.5.0, or has copied them all.

**Not chosen.** To log block 0 as its oldest, as 0.4.0 logged a real one. An archive that had joined later would then have been missing blocks for good, and every backup would have failed.

**Tests.** `cli::old_data::so_it_is_if_its_disk_is_late_…`, and `only_an_old_history_says_…` in the replica's `histories.rs`.

**Cost.** A plain follower that is made an archive before its first start under 0.5.0 looks the same. Backups then miss blocks that it never had.
