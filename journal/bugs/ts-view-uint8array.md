# A view threw a `TypeError` for a field in a plain `Uint8Array`

**Found by** an independent model tester of the clients' fixes.

**How it showed.** On Node.js 20, `get`, `put` and `trees.lowLeaf` threw, where a plain fork takes such a field.

**Cause.** The shared check of arguments admits any `Uint8Array`, and `toPacked` used a method that needs a `Buffer`.

**Fix.** It copies such a field into one.

**Test.** `a view takes a field as a plain Uint8Array…` in `arguments.test.ts`.

**Cost.** None.
