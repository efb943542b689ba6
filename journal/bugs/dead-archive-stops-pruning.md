# A dead archive stopped a spread base's pruning for half a lease

**Found by** an independent model tester of the spread base.

**How it showed.** After the archive was killed, no server pruned for 29 s.

**Cause.** An archive permitted "whatever the asker does" by sending the asker's own mark back. That echo was then kept like any permit, until the archive counted as silent.

**Fix.** A report's permit is optional, and an archive gives none. The largest block number would have done too, but `pruned_below` takes the maximum of the permits.

**Test.** The store's `faults`, `spread::moves`: `a_dead_archive_holds_back_no_fold`.

**Still so.** A holder that *starts* while an archive is down waits half a lease for it, as for any member that it has not heard from.

**Cost.** None.
