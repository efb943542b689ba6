# Without `first-holders.toml`, an import under a kept authority admitted a revoked client

**Found by** an independent model tester. Rank 1.

**How it showed.** A cluster was exported, and imported for one that `init --keep-authority` had set up. The host got its directory without that one file. `found` took the import, which has no revocations, and a client that the old cluster had revoked was served. An empty directory was founded in the same way.

**Cause.** Only `is_restored` in that file said that the founder needs a lost cluster's data, and a missing file counted as one without it.

**Rule.** A missing file permits nothing that the file would forbid. The config shows a kept authority too, since only then does a founder revoke `node-1`. Such a founder without the file counts as restored. To begin without the old data takes the file, with `is_restored` taken out.

**Not chosen.** To demand the file of every founder, which configs by hand and those of 0.4.0 lack. A new key in the config, which the directories that 0.5.0 wrote would lack.

**Test.** `cli::kept_authorities::an_import_does_not_pass_for_the_data_that_has_the_revocations`, which failed before.
