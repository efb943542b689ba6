# `verify` passed a holder, or a backup of 0.1.0, that had lost a part

**Found by** an independent model tester of the operator's tools.

**How it showed.** `verify` exited 0, and said that it held 7 of 8 parts. So did `upgrade`. `restore` failed.

**Cause.** No directory recorded which parts it should have.

**Fix.** A holder lists the parts of its config in `base/holds/`, and each must be there unless it was handed over. For a holder of an earlier release `verify` reads the config: the one named by `--config`, or the one beside the directory.
With neither, format 2 must have every part that its key index lists, and format 1 every part. `upgrade --data` checks format 1 likewise, since the upgrade would hide the loss.

**Tried.** Telling a backup of 0.1.0 from a follower by its files. A young follower has no `chain-index/` either, and both have a server's stamp: nothing differs but the parts.

**Tests.** `backup::a_holder_that_has_lost_a_part_does_not_verify`, and in `old_data.rs`, `a_backup_of_format_1_that_has_lost_a_part_does_not_verify` and `a_released_holder_verifies_by_its_config_unless_it_has_lost_a_part`.

**Cost.** Until its first start under 0.3.0, a holder whose config is elsewhere may need `--config`. A holder that was stopped before it had fetched its parts does not verify.
