# A Python stream skipped an event when Ctrl-C interrupted the wait

**Found by** an independent model tester of the clients.

**How it showed.** Five of five interrupted waits each left out a commit, with no error.

**Cause.** Python runs a signal's handler only between its own instructions. A blocking call looked for signals after each 50 ms without an answer. So a quicker answer was taken, and the handler raised as the call returned, which dropped the event.

**Fix.** The thread only sleeps without the GIL, and looks for signals between each sleep and the next poll. An event is also provisional until it has been converted and signals have been looked for once more, and an exception puts it back. `tips()` has the same. A handler can still raise between the call's return and the caller's next instruction, as it can anywhere in the caller's code. A program that must be exact resumes from the cursor of the last event that it handled.

**What else was considered.** One look before the answer is taken is not enough: converting a block's changes runs Python code, in which the handler can raise.

**Test.** `test_ctrl_c_just_ahead_of_an_event_or_a_tip_loses_neither` and `test_an_interruption_while_an_answer_is_converted_takes_the_call_back` in `clients/python/tests/test_waiting.py`.

**Cost.** Each event is copied once. A blocking call is polled with the GIL, as under asyncio.
