# Emptying the only archive's data directory lost its history

**Found by** reading, and shown by an independent model tester.

**How it showed.** Every other server is cured by emptying its data directory. After that cure, the only archive answered `block_pruned` for every old block, for good.

**Cause.** The history was `archive/` in that directory. Only a warning in the manual protected it.

**Fix.** A new history lies beside the data directory, in `history-of-H-K`, and `archive` is a link to it. A start that finds no `archive` makes that link again. `found` moves a restored history there. A directory, link or mount that is there already is used as it is.

| Question | Chosen | Not chosen |
|---|---|---|
| How it survives | A link | Hard links to each file from outside would keep the data directory whole by itself, but every renaming and deletion would be made twice |
| Its name | Has the cluster and the server, so a used host's history is never taken | `data-history`, which a restored cluster would find at the same path |
| The link | Relative. A volume can be mounted elsewhere, and a copy of a server's directory leads to the copied history | An absolute one survives moving `data` alone, but a copy then leads to its original |
| A data directory that is the root of a mount | The archive is refused until `data_dir` is inside the volume, or `archive` is a link | Beside it is another volume, which may be small or a container's own. Inside it, the bug would stand |
| Histories of earlier releases | They stay, and the changelog has the command that moves one | Moving it at the upgrade would take it out of whatever copies that directory, with no word |

The disk refuses a volume that appears with files in it while a server runs, so the link is made under another name and renamed.

**Tests.** `cli::directories::histories`: `an_only_archives_history_outlives_its_data_directory` and `so_does_a_restored_archives`. Both fail on the program before the fix.
Tests that move `archive/` about now begin by putting the history inside, where they had it, and `chaos` empties an archive's history with its disk. No assertion changed.

**Cost.** A data directory that is moved or copied without its history is refused until that follows. The blocks that were still in the window are in `layers/`, so an emptied only archive has a gap for those that the cluster has pruned since, unless they were saved as the manual says.

## Histories of earlier releases

They kept the bug until an operator ran the changelog's command, while the manual said that a history outlives its data directory. So a server's start now moves one that has no `history-id-*`, and logs that.

The link is made first, since a full disk may refuse it. A crash after the renaming leaves a data directory without `archive`, which the next start links as it does an emptied one. A history stays, with a warning, if the data directory is a mount point, its parent cannot be written, the place is taken, or the history has links or mounts in it.

**Cost.** The reason against it stands: whatever copies only the data directory no longer gets the history. Such a copy is refused by `verify`, `restore` and `serve`, whereas the loss was silent until it was final.

**Test.** `cli::old_data::a_released_archives_history_outlives_its_data_directory_after_its_first_start`.
