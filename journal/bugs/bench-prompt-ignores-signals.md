# `bench` ignored signals at its question

**Found by** an independent model tester of the operator's tools.

**How it showed.** It went on waiting for an answer after Ctrl-C and SIGTERM.

**Cause.** The question blocked the very task that waits for the signal.

**Fix.** It is asked before signals are caught, as those of other commands are.

**Test.** `forkwood/tests/cli/sparing.rs`: `bench_asks_before_it_buries_an_imported_state_and_obeys_a_signal_meanwhile`.

**Cost.** None.
