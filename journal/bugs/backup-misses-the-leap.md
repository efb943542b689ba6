# A followed backup went on in another history

**Found by** an independent model tester.

**How it showed.** A mistaken `admin lost` lost only a finalization, which a followed backup had. The backup took the new entries on top, without the one that leaps, and looked current. `restore` called it corrupt.

**Cause.** A voter compared only the backup's newest block and the length of its log.

**Fix.** The backup names the term of its last entry, and a voter whose entry there has another refuses it as another chain's. What it has then stays restorable, and its lag grows.

**What stands.** With the named voter dead, the command goes on trying, and neither says why nor exits. So the tester's script still fails.

**Cost.** A backup must follow with this release's program.

**Test.** `replica::gone_back::a_backup_with_a_lost_finalization_is_told_that_it_is_of_another_chain`.
