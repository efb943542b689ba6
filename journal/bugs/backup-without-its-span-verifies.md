# A backup that had lost its history was "verified"

**Found by** an independent model tester.

**How it showed.** Without `archive/0/`, `verify` and `restore` exited 0, and the old blocks were gone. So they did without some orders.

**Cause.** A history was whatever a listing showed, and any file in `archive/` passed for one.

**Fix.** A finished backup records its inventory. `verify` fails if it has less. A restore takes the record as one more thing that the sources have had, so another source may make up for the loss. And a directory that has had a history must have a span, which also covers older backups and stopped archives.

**Test.** `cli::inventories::a_backup_that_has_lost_a_span_or_a_witness_is_not_verified`, which fails on the program before the fix.
`backup::a_history_that_is_damaged_or_gone_…` restored the state of a backup that had lost its window's witness with its history. That is now refused, and passes with the option.

**Cost.** A backup from before 0.5.0 has no record, so the loss of one of its several spans cannot be seen.
