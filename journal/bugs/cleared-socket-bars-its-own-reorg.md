# A socket that Aztec had cleared was barred by its own old hold

**Found by** an independent model tester.

**How it showed.** Stop, delete the directory, start, sync and reorg, as after Aztec's `clear()`. The reorg waited for an operator. Holds in the log caused it.

**Cause.** The hold's id went with the directory.

**Fix.** A run that holds a block notes its first request beside the directory. A later run at that place with another id releases that hold. The note counts only for its host, path and parent directory. The release's `seq` is below that of any later run, so a directory that was renamed and has run since keeps its hold.

**Considered.** Taking a hold over by its name lets containers with one host name and path end each other's. Keeping the id only beside the directory loses it at each start of a container whose volume is that directory.

**Test.** `a node that was stopped and cleared follows its next reorg`, and `a directory that was renamed keeps its hold…`.

**Cost.** One hidden file in the directory's parent. Where that cannot be written, or the identity has changed, the old hold stays as before.
