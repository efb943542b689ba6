# `status` and the metric called a server ready whose `/ready` refused

**Found by** an independent model tester, on cd8b2a00.

**How it showed.** A voter's link narrowed to 1 Mbit/s. It was 9 to 14 blocks behind, and `/ready` gave 503, while `status` said "ready" and `forkwood_ready` was 1.

**Cause.** Only `/ready` went through the barrier that a fork of the tip does. The others read the phase, which never shows a lag.

**Rule.** `state/readiness.rs` has the one answer. The barrier runs once a second and at each probe, and leaves its outcome where all of them read it.

**Options not chosen.** To put the outcome into the load reports would have followers change relay during every block that takes a second to apply. To note it in the `Lag` gauge would send clients on in the same blocks. Each call bounds the lag for itself already.

**Test.** `cli::readiness::the_metric_does_not_call_a_server_ready_that_has_just_failed_its_probe`.

**Cost.** One read index a second for each fork server.
