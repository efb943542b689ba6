# Validators of a fork that was published again wait for its frozen server

**It stands, and has no test.** It costs time only. An independent model tester found it, and 0.5.0 has it too.

**How it shows.** On a spread state, a fork is published seven times in a row, and its server then freezes for 12 s. Validators on other servers took 7 to 9 s in six tries of six, and in four of six on an earlier build. After a single publication they took at most 1 s.

**Why,** by reading. An extension's run first waits for the run before it. A server hails the origin only while it fetches something for that very publication. So the newest one never finds the origin silent, and each earlier run must fail in turn.

**The rule that would cure it.** A silence belongs to the origin, and not to one publication, as [for a single one](frozen-builders-server-costs-over-the-limit.md). The least change is to hail the origin while a run on a spread base waits for an earlier one.
