# A fork that its server had ended said `unavailable`

**Found by** an independent model tester's check of clients' histories, once, when a fork's pin had passed.

**Cause.** In Rust and Python, a fork that rebuilds by itself notes when it has failed reads for an outage, and says `unavailable` while it may come back. Only the end of its stream cleared that note. When a pin passes, the server may first say so in an op's answer, and a fork that had once met an outage then called its loss `unavailable`. A first test that let the lease run out passed without the fix, since that ends the stream at once.

**Rule.** Any answer of its server ends the outage, and clears the note. TypeScript compares the very error, and needed no change.

**Test.** "an outage that is over does not hide that the server has ended the fork" in `crates/client/tests/call-rules.txt`.
