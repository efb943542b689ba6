# Python swallowed a signal's exception

**Found by** an independent model tester, twice in 6,700 signals.

**How it showed.** "Exception ignored in" was printed, and the interrupted write went ahead.

**Cause.** To tell a mapping from another iterable runs Python code, and with it signal handlers. PyO3's cast reports an exception from there and goes on.

**Fix.** The check passes its exception on. Dicts, lists and tuples need none.

**Test.** `test_an_interrupt_while_a_list_is_inspected_reaches_the_caller`.

**Cost.** None.
