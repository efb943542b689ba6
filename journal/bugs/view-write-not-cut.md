# A view merged small writes into one that its server refused

**Found by** an independent model tester of the clients.

**How it showed.** 800,000 `put`s under one checkpoint ended a Rust view on a server of 2 GiB. The TypeScript view did the same.

**Cause.** All that a view had gathered became one op, and an op is never cut.

**Fix.** Both cut it at 16,384 items. No atomicity is lost, since a view fails as a whole if one of its writes does.

**Test.** `small_server::the_writes_that_a_view_has_gathered_are_cut_to_fit`, and `a view's writes under one checkpoint…` in `call-order.test.ts`.

**Cost.** `items_per_write` above 16,384 no longer makes larger writes.
