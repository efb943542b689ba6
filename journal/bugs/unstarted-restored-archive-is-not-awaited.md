# An emptied archive did not wait for a restored twin that had yet to start

**Found by** an independent model tester.

**How it showed.** Of two restored archives, one had never started. The other got an empty disk, and was ready after 1.5 s. The twin's disk was replaced, and block 3 was gone.

**Cause.** Readiness counted only histories that had been declared, though reads, backups and removals also count one that is merely expected. The same went for an archive or a voter that had been down since an old release.

**Rule.** A server that may have a history, and has declared none, is awaited for whatever this archive has had and now lacks. To await it for every block would keep an archive with its whole restored history unready, if that history has a gap.

**Test.** `restoring_from_several::an_emptied_archive_waits_for_a_restored_one_that_has_yet_to_start`.
