# A TypeScript view forgot its own sealed writes

**Found by** an independent model tester, from reading.

**How it showed.** A view from `ExecutorView.at` wrote a slot and a nullifier, sealed, and loaded a key list, all before its fork had opened. `get` then gave both as absent.

**Cause.** Until the fork is open, lists are loaded from the view's first block. A seal moves the view's writes into its cache, and the old block's values overwrote them there.
The Rust view names the parent in each such read, and was right.

**Fix.** A seal ends that shortcut, so the list goes to the fork, behind the seal.

**Test.** `a list that is loaded behind a seal, before the fork is open, undoes no write`, in `executor-view.test.ts`.
