# Removing the leader could hand over to a voter that cannot dial

**Found by** an independent model tester, beside [a related bug](leader-that-cannot-dial-stays.md), whose file has more.

**How it showed.** No block was made for the 45 s that were watched.

**Cause.** That voter did not stand aside, since the others needed its vote and it had the longest log.

**Fix.** The others fetch its entries, and it counts its own vote when it asks whether they can go on.

**Test.** `…_though_that_takes_its_own_vote` in `quorum.rs`.

**Cost.** A few seconds without blocks.
