# A repeated command emptied a `base/` or `layers/` that it had not filled

**Found by** an independent model tester of the tools, for `archive/`, and then by reading.

**How it showed.** `restore`, `import` or `found` was killed while `base/` was an empty mount point. The volume was mounted, the command repeated, and the volume's files were gone. A resumed `backup` replaced
them, and so did a server that was given another store's volume.

**Cause.** Nothing tied a volume to its directory, so a marker on one disk was leave to delete on another.

**Fix.** The directory, `base/` and `layers/` each get an empty file `store-id-X` before anything else is written there. Unfinished work goes on only if each volume that has files has that one, and no name that
a store lacks. No store opens on a volume with another's.

**Tried.** A marker that lasts only as long as the work, as [`archive/` has](repeated-restore-deletes-a-mounted-history.md), cannot show an [empty mount point](empty-mount-point.md) later. With a random X for servers too, a disk that mixes files from before and after an emptying was refused, where
it must heal. So a server adds one that stands for its cluster. Refusing every volume without the file would make one lost empty file need an operator.

**Tests.** `cut_short::a_repeated_command_deletes_nothing_in_a_volume_that_was_mounted_meanwhile` and `directories::a_server_does_not_replace_another_stores_volume`. `a_server_heals_from_a_volume_that_is_older_than_its_last_emptying` guards the other side.

**Cost.** A backup that 0.2.0 left unfinished must be emptied. It did not yet protect [the volume of another server of the cluster, or of an earlier release](server-replaces-anothers-volume.md).
