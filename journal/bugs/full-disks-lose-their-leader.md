# Full disks held an election that they could not finish

**Found by** CI, in one run of `disks::full_disks_refuse_commits_until_there_is_room`.

**How it showed.** All three disks refused every write. The tip should have stayed readable, but no server led, and two were stuck saving a vote. Under heavy I/O the test also hung in 30 of 30 runs before any server said that its log could not be written.

**Cause.** There were three.

1. A write that met a full disk took 8 KiB from the reserve and tried again, for as long as the reserve had room. The reserve is refilled every 100 ms. Where room was not what the disk lacked, as when it is out of inodes, the write went round for seconds or for ever, and its server looked healthy.
2. A leader with a full disk handed over to any voter that looked healthy, and did not ask whether a majority could save a vote. Raft stands still until a vote is saved, so the old leader was gone and no new one came.
3. A full voter that missed the leader for a second campaigned, with the same end.

The CI log fits 1 and 2 together, or 3. It does not say which.

**Fix.** A write gets at most 32 pieces, of growing size. A leader that cannot write its log makes way after 2 s, and only if a majority can write. A voter that cannot write its log does not campaign.

**Test.** `a_full_leader_that_no_majority_could_replace_…` and `full_voters_that_miss_their_leader_…` in `crates/replica/tests/cluster/disks.rs`, and `a_change_that_room_does_not_help_…` in `crates/disk/tests/bad_disk.rs`.

**Cost.** A voter whose store alone is full could save a vote, but does not count as able to. A leader with a full log then keeps its place until there is room, where it used to hand over.

**A regression, `full-leader-stays`.** The first fix also asked, as for a disk that hangs, that the others be twice as quick as the leader. Their last job was the write that had waited for room, so after 30 s of full disks the leader stayed for 30 s more. An independent model tester of the fix found it. The test is `a_full_leader_makes_way_as_soon_as_…`.

**A sibling, `full-store-hands-over`.** The same tester filled the leader's store first, and all disks within a second. No log had yet had to write, so all looked healthy, the leader handed over, and there was no tip until there was room. It takes disks whose reserves are spent. A disk's refusal is known only from a write, so a leader now hands over only once a majority has [made a trial write](../whether-voters-can-go-on.md). A store that fills again after it had room gives the others their time to notice anew. Disks that fill in the milliseconds between that write and the vote still lose their leader, as they would in any election. The test is `a_leader_whose_store_fills_before_any_log_…`.

**Wrong guesses.** I first took the hang for a stall of the machine's disk, since three runs ended at the same moment. `top` showed each spinning on one core.
