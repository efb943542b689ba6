# A restored archive that had lost a span was founded, and believed

**Found by** reading, beside [the fix for a whole history](../only-an-operator-ends-a-history.md). The test then showed that `found` took it. Rank 1.

**Cause.** A new cluster believes what an archive's first history shows. Between `restore` and `found`, nothing recorded what that history had.

**Fix.** `restore` records an archive's inventory as it does a backup's. `found` refuses a directory that differs from its inventory, and deletes the file once it has succeeded.

**Still so.** A span that goes between `found` and the first start is not noticed by this, nor is one that has gone together with the link to the history.

**Test.** `cli::inventories::nor_is_a_restored_archive_founded_that_has_lost_one`.
