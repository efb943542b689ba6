# TypeScript: a view handed out the buffers that it kept

**Found by** an independent model tester of the connectors.

**How it showed.** A caller reversed a root, a leaf or a path in place, and the next answer was reversed too.

**Cause.** `trees` returned the objects that it remembers.

**Fix.** It returns copies. It also copies the roots that it starts from, which were those of `view.base`.

**Test.** `call-order.test.ts`: "a view hands out nothing that its caller can alter".

**Cost.** A copy of each answer of `trees`; `get` is as before.
