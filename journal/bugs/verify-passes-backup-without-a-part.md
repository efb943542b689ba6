# `verify` passed a backup that had lost a part

**Found by** an independent model tester of the tools.

**How it showed.** Without `base/part-3`, a backup of a spread base was "sound". `restore` refused it. A complete one got the same advice to "verify the others
too".

**Cause.** A holder has only some parts, so opening skips those that are absent.

**Fix.** The key index lists the parts that it was built of. If it lists them all and the directory is not a server's, all must be there. That covers backups of
0.2.0, as a new marker would not.

**Test.** `forkwood/tests/backup.rs`: `a_backup_of_a_spread_base_that_has_lost_a_part_does_not_verify`.

**Cost.** None.

A holder's index goes on listing a part that it has given up, so the same test would fail sound holders. `verify` names the parts that a holder has, and the
server fetches those that its config gives it. A backup of 0.1.0 has no such index, and there only `restore` notices.
