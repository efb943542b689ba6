# After a restart of all, a full voter with the longest log kept the others from electing a leader

**Found by** an independent model tester of hangs.

**How it showed.** The old leader had one entry that reached nobody, and no room for a vote. The two sound voters stayed without a leader.

**Cause.** Its log was their floor, so they did not campaign, and only a leader handed out entries.

**Fix.** A voter below its floor, if none that reaches the floor can write, stops Raft and copies that log's tail. The longer log has every committed entry of the shorter, and the copy is acknowledged to nobody.
The model has the step, partial copies included, and finds no loss.

**Test.** `replica::room::after_a_restart_of_all_the_longest_log_on_a_full_disk_holds_up_no_election`. The tester's script now passes for another reason: a leader that hears no majority logs no block. With the others paused
in place of killed, it logs the entry, and that passes too.

**Cost.** A new peer request, `LogTail`.

**What would not do.** Room kept for votes would not help on a disk that refuses every write, or hangs.
