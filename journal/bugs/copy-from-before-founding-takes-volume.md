# A copy from before the founding deleted a server's layers

**Found by** an independent model tester. It came with [the superblock](../superblock.md), and no release has it.

**How it showed.** A store had `layers/` on a linked volume. Its directory was copied, and the original was founded as a voter and confirmed five blocks. With that stopped and out of sight, as from another container, `run --data` opened the copy. It deleted the five layers, which its own chain did not know.

**Cause.** Founding keeps the disk id, so the volume still matched the copy. Only the note of its last user had refused that, and the superblock of a server's volume drops the note.

**Rule.** A directory that is no server's never opens a server's volume for writing. The translation of old markers keeps a volume's server too, where the directory names none.

| Not chosen | Why |
|---|---|
| Keep the note | It covers only links and mounts, and only if something has left one |
| Never tie such a volume to such a directory | A voter whose first slot is from before the founding would no longer heal, and the copy could not be read |

**Cost.** A follower whose directory's superblock is from before its founding needs `forkwood adopt --volumes`. Nothing tells it from such a copy.

**Tests.** `volumes::a_copy_from_before_the_founding_leaves_the_servers_volume_alone` and `old_data::markers::a_copy_from_before_the_founding_is_not_tied_to_the_servers_volume_as_a_plain_store`.
