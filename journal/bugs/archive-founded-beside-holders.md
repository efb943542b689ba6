# An archive could not be restored or founded with a cluster that has holders

**Found by** an independent model tester. The script of [an older bug](holder-exits-for-donors-cut.md) could no longer be set up, as was true of a dozen whose mechanisms had gone. This one's was a regression.

**How it showed.** A backup with a history was restored onto voters, holders and an archive from `issue server --archive`. Every `restore` and `found` succeeded.
The others then refused the archive as "founded with another genesis", and clients got `block_pruned` for its blocks. On a whole base the same steps worked, as they had on any base in 0.3.0.
With no backup, `found` of a first follower with `archive = true` failed as `corrupt`.

**Cause.** The founders' digest now covers the first map, and `issue` gave no `first-holders.toml`. And the seeding gave every fork server only the trees' tops, though an archive needs a whole base.

**Fix.** `issue` copies that file to an archive, and an archive is seeded whole.

**Tests.** `cli::archive::an_archive_is_restored_with_a_cluster_that_has_holders` and `an_archive_is_founded_beside_holders`.

**Lesson.** A script that fails in its set-up is not out of date until its log says why.
