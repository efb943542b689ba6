# In TypeScript, the refusal of an abandoned commit freed its saved id

**Found by** an independent model tester, from reading.

**How it showed.** A program saved `fork.attempt`, and gave the commit up in a `Promise.race`. That was refused unseen. The next commit won under a new id, while the saved one said `stale_base`.

**Cause.** A refusal counted as heard when its promise rejected. A promise cannot tell who still waits.

**Fix.** Once the id has been read, a refusal is heard when its `code` or the new id is read, or `outcome` has given it. Until then the next commit gets it again, at once, which no race against a timer can miss.

**Considered.** Repeating every such refusal needs no getter. But a program from the manual, which an existing test follows, looks at the refusal and expects its next commit to be tried.

**Test.** `the refusal of an abandoned commit frees no saved id`.

**Cost.** A program that saves ids, and looks neither at a refusal nor at the next id, must commit once more.
