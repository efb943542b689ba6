# TypeScript: wrong arguments succeeded, threw a `TypeError`, or ended a view

**Found by** independent model testers of the TypeScript client.

**How it showed.** On a view, `trees.insertSequential` of a `Set` wrote nothing and succeeded, and a bad leaf in `trees.write` resolved and then failed the whole view. An expected root outside the field ended its fork. `client.at` took unknown options.

**Cause.** A view's shortcuts ran before the fork's checks: the empty insert, the cache's keys and the write that does not wait. Only views checked a field's range.

**Fix.** `isField` is the one check of a field. A shortcut checks its arguments with the fork's own functions, and a write that the fork refuses as it is called is its caller's refusal.

**Test.** `arguments.test.ts` gives each call each kind of wrong argument. It also showed that a cached answer was given for the index `'0'` and for a key in hex.

**Cost.** One comparison of a byte for each field.
