# A saved attempt denied the block that its commit had made

**Found by** an independent model tester of the clients.

**How it showed.** A builder followed the recipe for crashes on a replayable TypeScript fork: it saved `fork.attempt`, and committed. The fork's server paused for 2 s, and the commit became a block on another. `outcome` of the saved id was `not_committed`, so a builder that had crashed meanwhile would apply the block again.

**Cause.** Each rebuilt fork had a random attempt of its own. Within one call of `commit` the client barred the first and went on under the next, which the caller had no moment to save.

**Fix.** Reading `fork.attempt` keeps that id. It moves with the fork, and the next commit is made under it or ends with its verdict. A caller that never reads it gets the retries as before. Rust's `ReplayableFork` gives no id beforehand, so it has no such recipe.

**Test.** The three tests of a saved attempt in `clients/typescript/test/failover.test.ts`.

**Cost.** A caller that saves the id may be told `not_committed` after a fault, and must commit again.

**What was rejected.** To derive the later ids from the first would need every `outcome`, in both clients, to ask for and bar four ids. To forbid the recipe on replayable forks would take it from the builders that need it most.
