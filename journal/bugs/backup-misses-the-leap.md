# A followed backup went on in another history

**Found by** an independent model tester.

**How it showed.** A mistaken `admin lost` lost only a finalization, which a followed backup had. The backup took the new entries on top, without the one that leaps, and looked current. `restore` called it corrupt.

**Cause.** A voter compared only the backup's newest block and the length of its log.

**Fix.** The backup names the term of its last entry, and a voter whose entry there has another refuses it as another chain's. What it has then stays restorable, and its lag grows.

**A second fix.** With the named voter dead, the command went on trying for a minute, as it does while a silent voter's log may reach back. A lost block also passed for a pruned log, since its number is skipped. Now a voter that a majority confirms refuses with a code of its own, and the command exits at once and says why. A backup that runs at the time [bars the command](../evidence-of-old-voters.md) in the first place.

**Cost.** A backup must follow with this release's program.

**Tests.** `cli::lost_voters::a_backup_with_lost_entries_says_so_and_ends_though_a_voter_is_dead`, and `replica::gone_back::a_backup_with_a_lost_finalization_is_told_that_it_is_of_another_chain`.
