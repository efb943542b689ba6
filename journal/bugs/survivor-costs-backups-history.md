# A survivor beside a followed backup cost that backup's history

**Found by** an independent model tester. Rank 1.

**How it showed.** The backup alone gave a new archive all 51 blocks. With a surviving voter named too, blocks 11 to 46 were missing, and `restore` said "verified".

**Cause.** Only the furthest source's log was applied. The backup's history then ended at its copy, and the survivor had only its window.

**Fix.** For an archive, `restore` first works out the log of every other followed backup with a history, in its scratch directory, and takes the result as one more source. The check of the copied history then demands those blocks too.

**Not chosen.** To start from the backup instead. That needs a voter's log that leads from its end to the survivor's, and an archive must end in the same state as its fellows either way.

**Still so.** A voter's log is not used to bridge the gap behind an archive that stopped early.

**Test.** `cli::restoring_from_several::a_survivor_costs_a_followed_backup_none_of_its_history`.

**Cost.** Such a restore needs room for the history twice.
