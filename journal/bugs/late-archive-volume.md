# An emptied archive lacked the blocks that it took before its volume was mounted

**Found by** an independent model tester of [the fix of the volumes](regressions-of-the-volumes-ties.md).

**How it showed.** An archive had lost all but its `archive/` volume, and started before that was mounted. It began a span in the mount point. After the mount it lacked blocks that it had served.

**Cause.** The file `has-history` was lost with the rest, so the empty `archive/` passed for a new archive's.

**Fix.** A server makes `archive/` only after it has marked its directory. So in an unmarked one an empty `archive/` is the operator's, and an archive does not start until something is mounted on it, or it is deleted.

**Tried.** To stop at the mount kept the volume sound, but left the blocks under it. Device numbers do not show a bind mount, so the check is a renaming that can never succeed, and that fails differently across mounts.
The log says whether a server has been an archive, but not whether its volume is late or lost.

**Test.** `directories::an_emptied_archive_has_all_blocks_after_its_volume_is_mounted_late`.

**Cost.** An operator who makes an empty `archive/` and mounts nothing there has to delete it.

**What stands.** If `archive/` is a link, the empty directory that it leads to may be the operator's choice or a mount point. `an_emptied_archive_has_all_blocks_after_a_late_mount_behind_a_link` is expected to fail. A link to a directory inside the volume leads nowhere until the mount, and is refused.
Nor can a new disk that has no `archive/` at all be told from one whose mount point is yet to be made: the server stops at that mount too. Nor is an empty `archive/` refused beside a store that has never had a history, since a crash leaves the same.

## Behind a link

**Fix.** Before an archive begins a span it has the cluster's state, whose stamp says whether this server has been an archive. If so, it refuses a link to an empty directory that is not the root of a mount. The test that was expected to fail is now a plain one, in which the server stops before the mount and not at it. The test of joining both parts by hand uses the refusal's cure in its set-up.

**Not chosen.** To refuse every archive that starts without its history. One with a new disk must be able to copy from its twin with no command.

**Cost.** An operator who empties the link's target on purpose has to put a file into it.

**What stands.** A whole data directory that is not mounted passes for a new disk. [The log remembers](../inventories.md) what it had, so no removal or backup goes without that.
