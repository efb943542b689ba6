# A hand-over to a voter that cannot dial was made again and again

**Found by** an independent model tester, beside [a related bug](leader-that-cannot-dial-stays.md), whose file has more.

**How it showed.** Five voters had 34 elections, and made no block for 53 s.

**Cause.** Only the wanted leader logs the verdict, so each new leader approved the command again.

**Fix.** A voter that has stood aside is unfit for a hand-over for 20 s.

**Test.** `a_leader_that_cannot_send_its_entries_is_replaced`.

**Cost.** Such a voter is refused for those 20 s even if it has recovered.
