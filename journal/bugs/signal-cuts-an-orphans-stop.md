# A signal cut short a stop that the end of stdin had begun

**Found by** a new test, which failed in 2 of 40 crowded runs. It touches only servers with the hidden `--stop-with-stdin`, as the tests and `chaos` start them.

**How it showed.** A voter got SIGTERM just after a commit. Its next start lacked that block, and waited for the holders, which the test had killed.

**Cause.** `Child::wait` closes the child's input, so the server got the signal and the input's end together. If it saw the end first, it dropped its wait for a signal. A signal that nobody waits for ends the process at once, here before the chain was synced. Nothing was lost, since the log has the block.

**Wrong guesses.** That the voter had yet to apply the block, which was true of other failures of that test. That a clean stop does not sync: 24 stops from a shell all did.

**Fix.** The wait for a signal lives as long as the server.

**Test.** `orphans::a_first_signal_does_not_cut_short_a_stop_that_the_inputs_end_has_begun`.
