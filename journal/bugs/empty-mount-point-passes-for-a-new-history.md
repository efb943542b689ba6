# An empty mount point called `history-of-*` passed for a new history

**Found by** an independent model tester, by reading.

**How it showed.** An archive's store was emptied while the volume at `history-of-*` was not mounted. It began another history there, which the mount would hide.

**Cause.** The check for a late volume excused that path, since the server makes an empty directory there itself.

**Fix.** The server notes in `new-history` that it has made the directory, until a history is in it. Any other empty one is refused.

**Not chosen.** Refusing when the link is made misses a data directory that has kept its link. A file in the new directory would make it count as used.

**Cost.** An operator who empties that directory, and does not delete it, must run the refusal's `touch`.

**Test.** `cli::directories::histories::an_empty_mount_point_in_the_historys_place_is_no_new_history`.
