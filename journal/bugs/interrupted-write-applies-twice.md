# A Python replayable fork kept a write that Ctrl-C had interrupted

**Found by** an independent model tester of the clients.

**How it showed.** After `KeyboardInterrupt`, `rebuild()` and the same write, the block had the notes twice.

**Cause.** Python runs a signal's handler only between its own instructions. A blocking call looked for signals after each 50 ms without an answer. So a quicker answer was taken, and the handler raised as the call returned, with the write recorded.

**Fix.** As [for streams](interrupted-stream-drops-event.md). An exception before the answer has left the native call takes the change or the seal out of the record, by `ReplayableFork::drop_last_call`. For a handler that raises after the return, `rebuild()` gives the number of changes that it has kept.

**Test.** `test_ctrl_c_just_ahead_of_its_answer_leaves_a_change_out_of_the_rebuild` and `test_an_interruption_while_an_answer_is_converted_takes_the_call_back` in `clients/python/tests/test_waiting.py`.

**Cost.** A replayable fork keeps a sealed block's record until its next call.
