# A call that asyncio cancelled before it ran kept its fork locked

**Found by** an independent model tester of the clients.

**How it showed.** After `wait_for` with no time left, `rebuild()` and `commit()` were refused with "takes one call at a time".

**Cause.** The call was freed in a `finally`, which a coroutine that never started does not run.

**Fix.** The coroutine that Python is handed frees its call in `throw` and `close`.

**Test.** `test_a_call_that_is_cancelled_before_its_task_runs_frees_its_fork` in `clients/python/tests/test_waiting.py`.

**Cost.** One more small object for each call that waits.
