# A dead archive could not be removed beside a complete twin

**Found by** an independent model tester.

**How it showed.** The refusal named block 0, which no archive had ever had. `replace-voter` advised `--drop-history`, which it did not take.

**Cause.** A silent archive was taken to have every block.

**Fix.** The log's [ranges](../inventories.md) speak for it, and `replace-voter` takes the option.

**Cost.** None.

**Test.** `cli::inventories::a_dead_archive_goes_once_another_has_what_the_log_remembers`. The option has no test.
