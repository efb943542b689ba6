# `upgrade` failed on a holder that needed none

**Seen** by an independent model tester. `upgrade --config` on a server that only holds exited with 1, saying that the directory had no `chain`. So a script that upgrades every host could not be repeated.

**Cause.** Extents without a store were taken for the remains of one.

**Fix.** They need no upgrade, and the command says so. The test is in `cli::shared_configs`.
