# Reading a stopped voter kept it from starting

**Found by** an independent model tester of [the check for lacking layers](voters-from-archive-lack-layers.md), which caused it.

**How it showed.** A whole cluster had its first holder. After `export --data` of a stopped voter, that voter counted as damaged, and a lone one never started again.

**Cause.** The command opened the store with no floor, so it folded past it, as it had in 0.4.0. The new check then refused a base that had every leaf.

**Fix.** No command folds a cluster's store. And until the state is spread, such a store is sound: it reports that it lacks layers, and the planner gives up no base until the floor has passed it. That also spares a laggard the second copy.

**Test.** `cli::directories::reading`, and `lasting_copies::nor_while_a_server_lacks_the_layers_…` in the planner's simulation.

**Cost.** None.
