# Voters went back though a mirror or a backup had later blocks

**Found by** an independent model tester, beside [a related bug](survey-ignores-holders.md), whose file has more.

**How it showed.** All voters were put back by 2 s, and gave number 2 again. The mirror or followed backup, which had the true chain, exited.

**Cause.** A survey heard neither.

**Fix.** It hears both, and a mirror only with a voter's own receipt.

**Test.** `cli::lost_voters::voters_wait_…`.

**Cost.** 1.5 s at a restart of all voters.
