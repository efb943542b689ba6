# An archive that the log did not list was not missed

**Found by** an independent model tester.

**How it showed.** An archive of 0.2.0 was down over the upgrade. Its blocks were `block_pruned`, a backup went without them in silence, and it could be removed. The first two also happen in a restored cluster until its archive has started once.

**Cause.** Only an archive's own entry lists it, and 0.2.0 logged none. No entry meant "no archive".

**Fix.** A follower now enlists with its word on that, and one from an earlier release does so once more. Until then removals and backups count it as an archive that may have every block.

**Test.** `cli::old_data::an_archive_that_the_log_has_never_listed_is_missed_while_it_is_down`, which fails on the program before the fix.

**Cost.** A follower that has been dead since before the upgrade takes `--drop-history` to remove. Until then backups fail.

## What stands

Clients are not told of such a follower, so the blocks of an archive of 0.2.0 are `block_pruned` until its first start. We tried telling them. `migration::one_copy_may_be_dead` then failed: with any follower dead over an upgrade, every pruned block was `unavailable`.

A restored archive that has never started is no member. Nothing is lost, but until it starts its blocks are `block_pruned`, and backups lack them. `cli::restoring_from_several::a_restored_archive_is_missed_before_its_first_start` is expected to fail.

| Option | Verdict |
|---|---|
| The founders expect every history that their sources had | A cluster that is restored without an archive, as it may be, would fail every backup |
| `issue server` writes the archive into the founders' files | Founders whose directories were sent out before would refuse the others |
| `init` takes the archives with the voters | This would do. It is a new option |

`cli::old_data::clients_miss_an_archive_that_the_log_has_never_listed` is expected to fail for the case of 0.2.0.
