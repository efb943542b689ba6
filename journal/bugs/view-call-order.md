# A view's seal overtook the write that was called before it

**Found by** an independent model tester of the Rust client, with no fault.

**How it showed.** `join!(view.submit(write), view.seal())` gave two successes, and the proposal lacked the write. A `submit` whose future was dropped never ran. `roots()` saw a
later `put`, and a `put` behind `commit()` went into the block. A plain fork did the right thing each time.

**Cause.** `submit`, `roots`, `publish`, `tree_state`, `get` and `commit` were `async fn`, which start when first polled. `put` and `seal` acted when called. The writer even had a
`yield_now` to hide one consequence.

**Fix.** Each is a plain function that takes its place under the view's lock and returns a future. Reading the same code for the same mistake gave four more:

- *A miss read the state of later.* Its batch looked up the view's parent when it was sent, so after a seal it read the new proposal. When the base was pruned it asked the fork, which by then
  had later writes. A batch is now bound to the parent of its call, and has a place in the writer's queue. The writer does not pass that place until the base has answered, and answers from the
  fork there if the base cannot. A revert that the fork has yet to see is sent first, and ends the batch.
- *A change that the view refused by itself* (a revert with no checkpoint, a seal under a checkpoint) was not in the record of refusals, so a commit behind it won. It now goes through the queue.
  Recording it at once would have been wrong: the record is read when a seal reaches the head of the queue, so a later refusal would have failed an earlier seal.
- *A second seal succeeded behind one that was refused* for an unheard refusal, on plain forks too, and made one proposal of two blocks. That refusal is now recorded like any other.
- *A view stayed frozen* after a refused commit whose future was dropped, because the future thawed it. The writer does that now.

**Tests.** The cases under "Order" in `crates/client/tests/call-rules.txt`, which run the same lines on a plain fork and on a view (`call_rules` in the server's tests).

**Cost.** A view's writes wait for the misses that were called before them, which is at most one round trip while the base answers. It was not measured.

**Considered.** `SharedValues` reads a fork's base whatever it has written, and would have needed no place in the queue. But it tells the server that the keys are public, and its base moves at a seal.
