# Without a majority, a proposal's commit took 26 to 39 s to give `outcome_unknown`

**Found by** an independent model tester of hangs. A fork's commit took 11 s.

**Cause.** The client asked the sealing server, which waits 10 s, and then every server, that one too. It looked at the time only after a whole round.

**Fix.** A call ends at the first `outcome_unknown` that comes after its time is up, since no other server would wait longer for a majority. Admin commands still go on to the next server.

**Test.** "without a majority a proposal's commit ends when one server has waited in vain" in `crates/client/tests/call-rules.txt`.

**Cost.** If only the sealing server is cut off, the caller is told `outcome_unknown` once. Its next call goes to the others first.
