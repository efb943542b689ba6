# A backup in shares, or one made by `restore --data`, verified without its witnesses

**Found by** an independent model tester. Rank 1.

**How it showed.** With `orders/` gone, `verify` called both sound, and both were restored without `--allow-missing-witnesses` (2 of 2). A plain backup is refused by both commands.

**Cause.** Only a plain backup [records its inventory](backup-without-its-span-verifies.md). Neither the first writer of shares nor `restore --data` calls `recorded::write`, and `verify_shares` does not call `recorded::check`. A stopped archive has no such record either, and `verify` passed one that lacked a witness in the middle (4 of 4).

**Fix.** The first writer of shares and `restore --data` record an inventory too, and `verify` runs one check for shares and whole backups. A copy of an embedded store gets none, since its chain goes on. A stopped archive is held to the witnesses that its log lists for it, by `verify` and by `restore`.

**What earlier releases left** has no inventory, and none can be made afterwards. `verify` names each block that has no witness, and says that it could not check for losses.

**Tests.** `cli::left_out::shares_and_a_gathered_state_miss_their_witnesses`, and `a_stopped_archive_misses_a_witness_in_the_middle`.
