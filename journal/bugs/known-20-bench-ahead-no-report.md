# `bench` with `ahead` gave no report once its proposals were lost

**Found by** the [fault runs](../chaos.md), when all servers were killed. The other half of that finding, a proposal that was lost with its server just after its publish, is [published-proposal-lost](published-proposal-lost.md), and is gone.

**How it showed.** The run ended with an error, and all that it had measured and checked was thrown away.

**Cause.** A proposal that could not be committed was an error of the whole run.

**Fix.** The run stops there, is audited, and gives its report, whose `broke_off` says why it fails. It does not build new proposals: every block's header is foreseen, and the figures would not be those of the workload.

**Test.** `a_run_that_loses_its_proposals_fails_and_still_gives_its_report` in the command line's `bench_runs.rs`.

**Cost.** None.
