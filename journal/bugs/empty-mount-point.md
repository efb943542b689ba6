# An empty mount point passed for lost data

**Found by** an independent model tester of the tools.

**How it showed.** With an empty `layers/` a server copied the state into the mount point. With an empty data directory it did the same, and went on when the volume was mounted over it: its open files were then of
one store, and its paths led into another.

**Cause.** A store may have no layers, so an empty `layers/` said nothing. And a server never looked at its directory again.

**Fix.** `layers/` always has [the file that ties it to its store](repeated-command-empties-a-mounted-volume.md), so an empty one is refused. A server's disk handle checks, at each opening and change of a name, that the path still leads to the directory that is locked. The server then stops.

**What cannot be told.** An empty mount point in place of the whole directory has the same bytes as the new disk that replaces a lost one, which must rejoin with no operator. The voters file outside it says
only that the server has run, which is true of both. So the server copies the state. That is the path of a lost disk, and the volume is later an old disk: a voter hears from its peers before it votes again, in both cases. An archive
takes the blocks in between from the logs or another archive, as after any absence. To have a server wait instead, make `data_dir` a link into the volume, or give its unit `RequiresMountsFor`.

**Tried.** Refusing an empty `layers/` if the chain needs layers takes one lost file for a volume, and misses a store at block 0. Only stopping the server, within 0.1 s of the mount, was too late: in half of the runs its fold had by then damaged an archive's volume, which cost three blocks.

**Tests.** In `directories.rs`: `a_server_does_not_start_before_its_layers_are_mounted`, and `a_server_that_started_on_an_empty_mount_point_stops_at_the_mount_and_loses_nothing`, for a voter and a lone archive, and `an_open_store_changes_nothing_on_a_volume_that_is_mounted_over_it`.

**Cost.** One `stat` for each such call. A call that has passed its check at the very moment of the mount [still reaches the volume](call-under-way-reaches-the-volume.md). After `layers/` is really lost, an operator deletes the files that the message names. A store of 0.2.0 gets the file at its first start, so an empty mount point at that very start is not noticed.
