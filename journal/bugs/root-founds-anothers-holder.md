# Root's `found` locked a holder's owner out

**Found by** an independent model tester (`root-founds-anothers-holder`). Rank 3.

**How it showed.** A holder was restored by its user and founded by root. Its `serve` then could not read its superblock.

**Cause.** `found` went by the owner of the file `chain`, which a holder lacks. The check of `serve` goes by the superblock too, but a restored holder has none yet.

**Fix.** That check goes by the extents if there is nothing else, and `found` makes it. So does `backup --follow`, which left root's files in another user's backup.

**Test.** `cli::restoring_holders::root_founds_no_holder_and_follows_no_backup_of_another_user`, which shows it only when run as root.
