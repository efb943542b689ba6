# An archive that the log did not list was not missed

**Found by** an independent model tester.

**How it showed.** An archive of 0.2.0 was down over the upgrade. Its blocks were `block_pruned`, a backup went without them in silence, and it could be removed. The first two also happen in a restored cluster until its archive has started once.

**Cause.** Only an archive's own entry lists it, and 0.2.0 logged none. No entry meant "no archive".

**Fix.** A follower now enlists with its word on that, and one from an earlier release does so once more. Until then removals and backups count it as an archive that may have every block.

**Test.** `cli::old_data::an_archive_that_the_log_has_never_listed_is_missed_while_it_is_down`, which fails on the program before the fix.

**Cost.** A follower that has been dead since before the upgrade takes `--drop-history` to remove. Until then backups fail.

## Clients, and a restored archive

That fix left two cases. Clients were not told of such a follower, and a restored archive that had never started was no member at all. Old blocks were `block_pruned` in both, and in the second a backup lacked them.

**Fix.** Clients now get every follower that may be an archive. `issue server --archive` adds the archive to the founders' `first-holders.toml`. A founder on a store with blocks keeps that list, shows it to clients, and logs it before it is ready. The log takes each id once, so a founder that starts late does not bring a removed archive back.

| Option | Verdict |
|---|---|
| The founders expect every history that their sources had | A cluster that is restored without an archive, as it may be, would fail every backup |
| The archives are part of the founding state | Founders whose directories were sent out earlier would refuse the others, and so would an archive that is restored later |
| `init` takes the archives | The manual's present steps would stay wrong |
| An entry in the log | Chosen. One founder that knows is enough |
| Only a cluster that comes straight from 0.2.0 suspects its followers | No log shows that, and an archive may have been down under 0.3.0 too |

An archive that is issued after all founders' directories were sent out joins a cluster that was restored without one, and counts from its first start.

**Cost.** While a follower that holds no extents stays down over the upgrade, a pruned block is `unavailable`. `migration::one_copy_may_be_dead` now removes its dead follower first.

**Tests.** `cli::old_data::clients_miss_an_archive_that_the_log_has_never_listed`, and the two `cli::restoring_from_several::a_restored_archive_…`. The first two were expected failures.
