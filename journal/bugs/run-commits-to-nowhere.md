# With `FORKWOOD_CLUSTER` set, `run` committed to a temporary store

**Found by** an independent model tester, with the script `run-commits-to-nowhere`.

**How it showed.** `run` printed block 1 and exited 0, and the cluster's tip stayed 0. `bench` likewise reported a temporary cluster's figures.

**Cause.** Most commands take the cluster from the variable, and these two ignored it.

**Fix.** Both exit 2 and name the choices, of which `--temporary` is new. They do not take the variable's cluster, because a trial that follows the manual of 0.3.0 would then leave its blocks on a real chain.
`export` and `proof check` already require a source. `demo`, `chaos` and `timings` make their own servers by definition, and are unchanged.

**Test.** `with_a_cluster_in_the_environment_a_temporary_state_must_be_asked_for` in `cli::scripts`.
