# One `skip-catch-up` gave a lost block's number to another block

**Found by** an independent model tester of the replication.

**How it showed.** The leader was cut off with a commit in its log. The other two acknowledged another block 2; then one died and one lost its disk. After the
override, block 2 was the old leader's.

**Cause.** Block numbers leap at an era's first entry, the new leader's blank one. Raft commits that leader's whole log before it, so its doubtful tail took the next
ordinary numbers, which the lost majority had given out.

**Fix.** No voter takes a vote of a newer era with a doubtful entry in its log. `Log::save_vote` refuses such a vote, which stops Raft however the vote came. The voter
starts again, hears its peers, and `Log::enter_era` cuts the log and saves the vote. A voter that was running needs no override of its own for that. The floor counts only what
the peers will keep. So all that precedes an era was committed in the era before, under the same numbers.

**What we weighed and dropped.**
- *Cut back to what is applied.* That was the plan, and it is safe. But a store is synced only every 100 ms, so after a power cut with one voter gone, the commonest
  reason for an override, it would drop the last acknowledged block although both logs hold it. `surely_committed` keeps what a majority took from the leader that wrote it, which is Raft's own rule and holds
  whatever the unheard voters did.
- *Keep the tail, and leap before it.* Some server may have applied those entries under the old numbers.
- *Keep the tail if the heard disks look sound.* An old disk looks sound.

**Tests.** `replica::overrides::a_running_leaders_doubtful_entries_do_not_take_a_lost_blocks_number`, and the same for a restarted leader. Both failed before the fix.
`a_block_that_a_majority_has_logged_and_none_has_applied_is_kept` passed before too, and guards against cutting too much.

**Cost.** As [narrowed later](override-drops-blocks-on-sound-disks.md), an override drops a block that only one remaining voter has logged and does not know to be committed, even if it was acknowledged; that case cannot be told from this bug's. Running voters
stop for about 2 s. `Standing` has a new field.
