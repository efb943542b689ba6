# After a refused `restore`, `found` began the chain again

**Found by** an independent model tester. Rank 1.

**How it showed.** The backup was not mounted, so `restore` failed on every host. The manual's next line, `found`, made block 0. The cluster admitted the old clients, gave block 1 again and took a spent nullifier.

**Cause.** `init --keep-authority` is for a restore, but recorded nothing of that.

**Fix.** It writes `is_restored` to `first-holders.toml`, and `found` then refuses an empty directory, a holder's too. The manual joins the two commands with `&&`.

**Not chosen.** A marker that a failed `restore` leaves. It misses a restore that was forgotten, and a restore that fails leaves nothing behind today.

**Still so.** Under a new authority nothing tells a restored cluster from a new one. No old client can reach it.

**Test.** `cli::restoring_from_several::a_cluster_that_takes_a_lost_ones_clients_is_not_founded_without_its_data`.

**Cost.** To begin a new chain under a kept authority, that line must be taken out.
