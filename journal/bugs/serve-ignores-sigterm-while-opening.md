# `serve` ignored SIGTERM while it opened its store

**Found by** an independent model tester of the operator's tools.

**How it showed.** It ran on through a whole upgrade of 0.1.0's data.

**Cause.** The handler was installed, but nothing waited for it until the replica had started.

**Fix.** The start is raced with the signal. Whatever opening does can be cut short, as by a crash.

**Test.** `forkwood/tests/cli/logs_and_signals.rs`: `a_server_stops_while_it_is_still_opening_its_store`.

**Cost.** None.

Ending the process at a second signal was suggested too. A service manager that repeats its signal would then cut a hand-over short, so it was left out.
