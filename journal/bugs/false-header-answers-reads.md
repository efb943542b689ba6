# A view of a false header answered `get` with another state's values

**Found by** an independent model tester of the clients.

**How it showed.** With block 1's roots under the number 2, the first `get` gave block 2's value, in all three languages.

**Cause.** The header is compared as the fork opens. Misses name the block by its number, and did not wait for that.

**Fix.** No fetched value is cached or given out until the comparison has passed. The requests still travel together.

**Test.** "a view of a false header gives no value" in `crates/client/tests/call-rules.txt`.

**Cost.** A view's first reads end no sooner than its fork has opened.
