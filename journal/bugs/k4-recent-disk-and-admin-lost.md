# A disk from seconds before a clean stop passed for a sound one

**Found by** an independent model tester.

**How it showed.** Voters 2 and 3 acknowledged block 2. Voter 3 died, and voter 2 was stopped and put back by a few seconds. `admin lost 3` succeeded, and the next block was number 2.

**Cause.** The voters file was written every 10 s, and not at a stop.

**Fix.** A voter that stops syncs its log and records its last committed entry, so the command is refused. After a crash it is not, and the [numbers leap](../leaping-numbers.md). The sync must come first: a leader can commit an entry before its own disk has it, and would then look old after a power cut.

**Cost.** One sync and one small file at each stop.

**Test.** `replica::gone_back::voters_wait_if_all_their_data_is_from_just_before_a_clean_stop`.
