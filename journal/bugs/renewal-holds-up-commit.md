# A TypeScript commit or close hung behind a renewal

**Found by** an independent model tester of that fix.

**How it showed.** While a replayable fork's server was silent, `commit` and `close` had no answer in 85 s. No release had this.

**Cause.** [A fix](keep-alive-loses-fork.md) let renewals wait out any outage. The replayer holds a commit back until all operations are answered, so the pipeline saw only the renewal, and no clock ran.

**Fix.** The replayer abandons a renewal once a job waits behind it.

**Test.** "a commit and a close end behind a renewal that no server answers" in `clients/typescript/test/outages.test.ts`.

**Cost.** None.
