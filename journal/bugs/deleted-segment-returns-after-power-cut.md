# One power cut made every voter discard its log

**Found by** an independent model tester of the core.

**How it showed.** On real ext4 images with `data=writeback,discard`, power was cut just after the voters had deleted a purged segment. The name came back with zeros. Each took its whole log for damaged, and the cluster waited for an override.
0.2.0 does it too. The simulated disk never brings a removed file back with other content, which is why no test had seen it.

**Cause.** Damage in any segment counted as the loss of the log, though a segment is deleted only after a later one has the vote and the purge.

**Fix.** A damaged sealed segment is left out, with all before it, if the rest has a vote and every entry from the first that is not purged. The next purge deletes it. Syncing the directory would only narrow the window. A purge record and no gap are not
proof enough: the rest may have no entry at all, while the damaged segment has the newest.

**Test.** `log::tests::a_deleted_segment_may_come_back_as_zeros_and_no_other_may` in the replica.

**Cost.** None.
