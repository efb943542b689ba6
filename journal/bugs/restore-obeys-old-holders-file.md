# A restore on used hosts went by the old cluster's holders

**Found by** an independent model tester who followed the manual.

**How it showed.** A spread cluster was restored as a whole one on its voters' hosts. `restore` said "verified" and all servers were ready, but none had a leaf.

**Cause.** `init` wrote `first-holders.toml` only for a cluster with holders, so installing the new files left the old one in place. The file named no cluster, and `restore` and `found` believed it.

**Fix.** `init` always writes the file, with the cluster's name. `restore` and `found` refuse one that names another cluster, or none.

**Not chosen.** To accept a file without a name, as 0.4.0 wrote it. That is just the file that a used host has. With a new authority the ids repeat, so nothing else in it tells the two clusters apart.

**Siblings.** The voters file, which has [its own account](restored-voters-keep-no-file.md). `seed-roots` is checked against the genesis. A leftover `genesis.toml` still lets `found` run on a later server, which the manual forbids.

**Tests.** In `cli::directories::used_hosts`: `a_restore_on_the_hosts_of_a_spread_cluster_does_not_go_by_its_holders` and `first_holders_that_do_not_name_the_cluster_are_refused`.

**Cost.** A directory that an earlier `init` wrote needs one more line before it is founded or restored. The refusal prints that line.
