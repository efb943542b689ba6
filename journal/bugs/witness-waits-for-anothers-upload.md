# A large request for a witness waited for another client's slow upload

**Found by** an independent model tester, beside [a related bug](witness-requests-block-each-other.md), whose file has more.

**How it showed.** On a server of 1 GiB it waited 12 s, and a write of its identity 11 s.

**Cause.** Our guess of its work could be three quarters of the limit, though idle forks left less.

**Fix.** It is three quarters of what they leave free.

**Test.** `forks_that_take_half_of_the_memory_…` in `ledger/tests.rs`.

**Cost.** The guess can be lower than the work.
