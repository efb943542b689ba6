# A copy of a data directory could still change its original's volume

**Found by** reading, as [what was left](copy-shares-a-linked-volume.md) of an earlier bug.

**How it showed.** Where a volume's extended attribute is missing or means nothing, a copy that was opened deleted the original's newer layers.

**Cause.** Only that attribute told the two apart.

**Fix, in part.** A store that writes also locks each of its volumes. That protects an original that runs, on any file system and in any container.

**What stands.** An original that is stopped, with a volume that has no such attribute or that another container has noted.

| Option | Verdict |
|---|---|
| Note the path in a file | Not tried yet. It covers file systems without attributes, but not containers |
| A new random tie at each opening | On paper. A server could no longer heal from an older disk of its own, and a copy that starts first takes the volume from its original |

**Tests.** In `cli::volumes`: `a_copy_leaves_an_unnoted_volume_alone_while_its_original_is_open`, and `…_is_closed`, which is expected to fail.

**Cost.** None.

## A stopped original

**Fix.** A copy is another directory to the file system, in any container. So a store that is no server's notes its directory's inode and time of making in `base/` and `layers/`, in the name of an empty file. It refuses a link or a mount with another's note, unless it can see that directory and that no longer leads there. The test that was expected to fail now passes, also for a copy at its original's path.

**Not chosen.** A token that changes at each opening lets through a copy that was made while the original was open. Servers note nothing: a copy under another id is refused by its ties, and one under the same id is that server's older disk, from which it heals.

**What cannot be told.** A clone of the whole file system has the same inodes. A store that was last opened by 0.4.0 or earlier has no note, so the first of the two to be opened takes the volume. [The volume's layers now tell](clone-deletes-its-originals-layers.md).

**Cost.** A store with such a volume that is moved to another file system needs the `rm` command that its refusal prints.
