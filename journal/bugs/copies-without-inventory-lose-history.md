# A backup in shares, or one made by `restore --data`, verifies without its witnesses

**Found by** an independent model tester. **It stands.**

**How it showed.** With `orders/` gone, `verify` called both sound, and both were restored without `--allow-missing-witnesses` (2 of 2). A plain backup is refused by both commands.

**Cause.** Only a plain backup [records its inventory](backup-without-its-span-verifies.md). Neither the first writer of shares nor `restore --data` calls `recorded::write`, and `verify_shares` does not call `recorded::check`. A stopped archive has no such record either, and `verify` passed one that lacked a witness in the middle (4 of 4).

**Fix.** None has been tried. Whatever finishes a backup should record its inventory, and `verify` should check the first share's. `restore --data` also makes embedded stores, which prune, so their record must not outlive their first use.

**Test.** None.
