# A restore from a gathered directory named the wrong missing block

**Seen** by an independent model tester. After `restore --data DIR` had renumbered blocks that were only in a log, a restore from `DIR` said that blocks may be missing from a number past the leap on. The old cluster never had that number.

**Cause.** The stamp recorded only that blocks had been renumbered. The leap was known only to the process that drew it.

**Fix.** The stamp has the first renumbered block and the leap, so each later restore gives the same report. The test is in `cli::survivors`.
