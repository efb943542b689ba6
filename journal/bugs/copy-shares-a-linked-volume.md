# A copy of a data directory changed the volumes of its original

**Found by** an independent model tester, with the script `foreign-volumes`.

**How it showed.** A directory whose `layers/` was a link was copied with `cp -a`, and its server went on. A `run --data COPY` that only asked for the tip then deleted the running server's three newest layers.
And an archive that was started on a copy of another's directory appended to the history behind that one's link.

**Cause.** A copy has the ties of its original, and a lock of its own. Only a change of the server's id was noticed, and only for `base/` and `layers/`.

**Fix.** A store that opens for writing notes its path in an extended attribute of each volume. It is refused while the path that is noted there is another directory, which still leads to that volume.
A directory that was moved, or a volume that was copied, therefore needs no step.

| Option | Why not |
|---|---|
| Lock each volume | The original may be stopped |
| Note the directory's inode | It changes with every move to another disk |
| Note the path in a file | Every rule about which files a volume may have would need an exception |

**The same script's third find.** An archive refused another chain's history only after comparing it, which had rewritten its manifests. It now compares read-only first. A start with a new store therefore reads each layer's head twice.

**What is left.** Nothing is noted on a file system without extended attributes, or before the original's first start under this release. A path means nothing in another container or on another machine.

**Tests.** In `cli::volumes`: `an_older_copy_of_a_directory_…`, `a_copied_archive_…` and `an_archive_changes_nothing_…`. `a_copied_directory_does_not_take_the_volume_…` now meets this refusal first, and then the earlier one with the original moved away.
