# Lowering `copies` deleted the last ones

**Found by** an independent model tester.

**How it showed.** One of three holders was destroyed, and `admin set copies=1` came within 5 s. Both sound holders deleted every extent, and the base was gone.

**Cause.** The copy that stays is chosen by its number, and the dead holder's last heartbeat still counted as its proof.

**Fix.** Lowering `copies` outdates what the staying holders have said, so nothing is released until they report under the new version. Their extents count as short for those two seconds at most.
Asking them in the command's check would have needed a refusal, where the planner can simply keep another copy.

**Test.** `cli::failing_holders::fewer_copies_leave_one_…`. The simulator's tests in `stale_news.rs` now let the holders report once after such an entry, and assert what they did.
