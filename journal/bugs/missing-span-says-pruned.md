# An archive that lacked one of its spans called those blocks pruned, verified, and was restored in silence

**Found by** an independent model tester.

**How it showed.** One of two span directories was absent, as after a copy that was cut short. Its blocks were `block_pruned`, `verify` called the directory sound, and `restore` said "verified" with no word of them. So it did for a survivor that had last run without its volume. Only `backup` and `admin remove` missed them.

**Cause.** Those two went by what the log lists. Reads left out the log's entry for the archive's own history, and `verify` and `restore` never looked at the stamp.

**Rule.** There is one account of what a server may have, `Position::may_have`, and all five go by it. A block that it lists and the store lacks is `unavailable`, and fails `verify`. It also fails the restore of a history, unless another source has it or `--allow-missing-history` is given. Any other restore names it, as one from voters alone names all that the archives have.

| Not chosen | Why |
|---|---|
| A list of the spans in the history's directory | It goes with the volume, and a copy that was cut short may lack it too |
| `restore` only names the blocks | A script sees success, and the operator may then wipe the disk that has them |
| `restore` has no option | A span that is lost for good would bar every restore from that archive |

## A history that ended too early

**How it showed.** A history was believed about where a range ends, since a replaced store leaves a true gap there. With an old copy of the history in place, block 10 was `block_pruned`, and `verify`, `backup` and `restore` succeeded. A lost span that continued another leaves the same files.

**Rule.** An archive logs its *intake*: what its spans have on disk, its store's name, and how far that store has folded. A range is doubted, like one whose start has gone, while it lacks a block that was written. A store folds only what its history has, so under an unchanged name every folded block counts as written, logged or not. The doubt ends when the blocks are shown again. Doubted blocks do not count for readiness: the archive must copy them if another has them, and no other waits for them.

**Cost.** One small entry a second for each archive, while blocks leave the window.

| Not chosen | Why |
|---|---|
| Believe no gap | An only archive that was down for too long would fail `verify` and every backup for good |
| Only the written blocks | A history that is swapped within a second of its last block would be believed |
| Only the store's name | It goes with the data directory, which is often lost in the same accident |
| Log just the last written block | New blocks move it past the gap, so a span that is put back could not end the doubt |

**What stood.** A history that was cut before its first start under this release was believed, which [has been fixed](history-cut-before-upgrade-is-believed.md). The store's name has since [given way](empty-disk-vouches-for-a-gap.md) to a record of what the disk has skipped.

**Tests.** `inventories::an_archive_that_lacks_a_span_or_its_volume_says_so`, `inventories::an_archive_whose_history_is_put_back_from_an_old_copy_says_so`, and those of `histories`.
