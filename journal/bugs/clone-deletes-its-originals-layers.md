# A clone of a store's file system deleted its original's layers

**Found by** reading, as [what could not be told](copy-still-shares-a-volume.md), and then shown on the real program.

**How it showed.** An embedded store had `layers/` on a linked volume, and committed blocks 3 and 4 after its directory was copied. The copy's files were put into the original's directory, whose inode and time of making a clone has too. One `run --data` on that deleted both layers, and the original no longer verified.

**Cause.** Only those two numbers told a copy from its original, and an opening deletes each layer that its chain does not know, as the remains of a crash.

**Fix.** It goes by what the volume has. A store that stands alone syncs each block, so a crash leaves one such layer at most. If a linked or mounted `layers/` has a later one, the store is refused until `adopt --volumes`. And on such a volume no store but a server's deletes an unknown layer: it goes to `set-aside/`. By reading, that also covers a store that 0.4.0 opened last, and two volumes that were formatted in the same second.

| Not chosen | Why |
|---|---|
| Add the file system's id to the note | A clone has that too |
| Count the openings in both superblocks | It passes a clone that was made while the original was open, as most snapshots are |

**What cannot be told.** A clone that is one block behind looks like a crash, and opens. The original then needs that layer moved back from `set-aside/`, before the clone has committed or folded.

**Cost.** Each crash of such a store can leave one layer in `set-aside/`, which is the operator's to delete.

**Test.** `volumes::a_clone_of_the_file_system_deletes_no_layer_of_its_original`.
