# `bench` ignored signals while it seeded

**Found by** an independent model tester of the operator's tools.

**How it showed.** It ran on after Ctrl-C and SIGTERM until up to half of the free disk was filled.

**Cause.** The seeding blocked the very task that waits for the signal.

**Fix.** It runs on another thread.

**Test.** `forkwood/tests/cli/logs_and_signals.rs`: `bench_stops_while_it_seeds_its_cluster`.

**Cost.** None.
