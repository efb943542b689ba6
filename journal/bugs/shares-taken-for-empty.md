# A backup in shares was taken for an empty directory

**Seen** by an independent model tester. `run --data` on such a backup made a new store inside it, and said that a spent nullifier was absent. `found` on one founded a chain at block 0. Both work on one writer's backup, so both are likely to be tried.

**Cause.** Only the command line knew the shares' names. To the store they were files that it would not touch, beside which it may be created.

**Fix.** The store knows the name too, and no directory with a share in it is vacant. The test is in `cli::backup_shares`.
