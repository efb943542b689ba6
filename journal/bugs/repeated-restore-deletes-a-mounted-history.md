# A repeated `restore` deleted a history that it had not made

**Found by** an independent model tester of the tools.

**How it showed.** A restore was killed while `archive/` was an empty mount point. The volume was mounted, the command repeated, and the only copy of the history was gone. Our own rule for unfinished work brought this in; 0.2.0 refused.

**Cause.** `Claim::clear` emptied every volume on the word of a marker that lies on another.

**Fix.** Work that begins a history leaves a file `being-filled` in `archive/` until it has finished. `clear` refuses an `archive/` that has files but not that one. `base/` and `layers/` have [a lasting file](repeated-command-empties-a-mounted-volume.md) instead.

**Tried.** The file was first called `unfinished`, which is also the archive's name for a span that it is building, and which it deletes. Recording each volume's device and inode in the marker would miss files that are moved in.

**Test.** `cut_short::a_repeated_command_deletes_no_history_that_was_put_there_meanwhile`.

**Cost.** An unfinished backup of 0.2.0 that has a history is refused until that is deleted.
