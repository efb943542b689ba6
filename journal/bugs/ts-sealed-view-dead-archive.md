# TypeScript: a view that had sealed waited for a dead archive

**Found by** an independent model tester of the fixes.

**How it showed.** Once its proposal's block had left the window, each miss took 5 s and `dryRun` failed.

**Cause.** The fix of [ts-proposal-id-not-archived](ts-proposal-id-not-archived.md) took reads at a proposal to the archives. A new view was kept from that, and one after a seal was not.

**Fix.** Both read through `atParentOf`.

**Test.** `a view reads its pruned base without the archive` in `archive.test.ts`.

**Cost.** None.
