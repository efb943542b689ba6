# TypeScript: a replayable fork committed a block without a write

**Found by** an independent model tester of the connectors.

**How it showed.** A commit was in doubt. A write and a second commit were called in one turn. The write failed with `fork_not_found`, and the commit made a block without it, on a rebuilt fork.

**Cause.** While a commit is in doubt no second fork may be made, so the write was rejected with the loss. That left no refusal on it, and the check before a commit passes over `fork_not_found` anyway, since the commit is then expected to find the fork gone.

**Fix.** Such a call is refused as `unavailable`, as on any frozen fork, and the refusal is recorded. The fork so says `fork_not_found` only when it is gone for good. A commit that gives up with that code after its last rebuild now ends the fork too.

**Test.** `call-order.test.ts`: "a replayable fork commits no block without a write that failed while it was in doubt".

**Cost.** None.
