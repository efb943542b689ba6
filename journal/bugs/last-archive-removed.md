# The only archive with the history could be removed

**Found by** an independent model tester, with the script `last-archive-removed`.

**How it showed.** A new archive was ready, and the old one was removed and wiped. Of 2,000 blocks, 4 were left.

**Cause.** An archive is ready before it has copied the history, and a removal checked only parts.

**Fix.** An archive leaves only once [sound archives that stay have its blocks](../last-copies.md), or with `--drop-history`. `backup` made the same mistake, in that its default left the history out. It now prefers an archive.

**Tests.** `an_archive_is_removed_only_once_another_has_its_blocks` and `old_blocks_are_read_from_an_archive_its_copy_and_its_backup`, of the command line.
