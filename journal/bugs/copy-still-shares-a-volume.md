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
