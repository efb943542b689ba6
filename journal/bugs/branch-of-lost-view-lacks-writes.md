# A TypeScript branch committed a block without writes that it read

**Found by** an independent model tester of the clients.

**How it showed.** A view's fork was lost, and the view took 3,000 puts and was branched. The branch read all of them, and its block had 953.

**Cause.** A change had two ways to fail, `refuse` and `reject`, and only the first left a mark for the calls behind it. A lost replayer rejected its writes, and still gave its record as a recipe.

**Fix.** `refuse` is gone: every failure marks its change. A replayer that has ended gives no recipe. Rust sets the view's failure on any such answer before it judges a branch, and needed no change.

**What else was considered.** To call `refuse` at that one place passes the tester's script, and leaves the rejections of `Opening` and `Pipeline` unmarked. A first test lost the fork by an oversized request, as the tester had, but the test's servers took that request. It now uses an outage.

**Test.** "a view whose fork is lost gives no branch that lacks its later writes" in `clients/typescript/test/branches.test.ts`.

**Cost.** None.
