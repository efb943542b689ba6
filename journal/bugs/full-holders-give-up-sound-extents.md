# Full holders gave up sound extents

**Found by** an independent model tester.

**How it showed.** The three holders of an extent filled up in the middle of a fold. It stayed unreadable when there was room again, until they were restarted.

**Cause.** The audit hashed a half-folded stripe against the old crown, and noted damage. The fold then blamed that for the full disk, and gave the extent up. Only a fetch ends that, and no donor was left.

**Fix.** Nothing audits a half-folded part, and a fold gives something up only after a `corrupt` error. A sibling had the same end: a refused open at a start, or a refused rename in an admission. An extent that is unusable for a `storage` error is now opened again before each fold.

**Cost.** Other damage is not repaired while a fold fails for want of room.

**Tests.** `faults::extents::passing_faults::whichever_call_…` in the store, which fetch no extent that the holder had.
