# A success names everything that it left out

**The problem.** Testers had a restore, a followed backup and `verify` each succeed on less than they knew of: [a gap](bugs/restored-archive-hides-its-gap.md), [a share](bugs/followed-backup-without-a-share-is-current.md), [an inventory](bugs/verify-passes-flip-in-old-inventory.md) and [witnesses](bugs/copies-without-inventory-lose-history.md). A restore had three sets of missing blocks (`lacked`, `elsewhere` and `recorded`), each with its own check and its own outcome. There were three checks of a backup too: `verify`'s for a whole one, a shorter one for shares, and a third for `--follow`.

**The rule.** `restore/known.rs` adds up what the sources know of: each server's log for every archive, each backup's inventory, and what a source has had itself. The copy is measured against that one sum. `checking.rs` is the one check of a directory, for `verify` and for `--follow`.

## Choices

None of these was measured. Each was decided by what it would let pass.

| Question | Options | Chosen, and why |
|---|---|---|
| An archive is among the sources, and a voter's log lists more for it | Believe the archive; believe the log; believe the archive up to its tip | The last. The first passes an old copy of its directory. The second refuses an archive of 0.3.0, for which a log lists every block |
| A backup's own log lists blocks that it lacks | Fail; name them | Name them. Its operator chose that with `--server`, `--share` or `--allow-missing-history`, and was told |
| The target is no archive | Fail; name them | Name them, or no voter of a cluster with an archive could be restored without the option, and operators would learn always to give it |
| The target is `--data`, and no source has a history | Name them, as before; fail | Fail. It is to get all there is, and is a source for other hosts |
| Which witnesses a log is believed about | All; those from the first that any source has had | The second. A log of 0.4.0 lists witnesses for blocks that are older than witnesses |
| When `--follow` reads the copy | At its end; all the time; at its start, after a write and hourly | The last. A service manager kills a command that reads a large backup at its end |
| Which shares `--follow` watches | Any that it sees; those that it saw at first | The second. A share that is being copied in would fail the check |

## What it costs

- A restore of an archive, or with `--data`, now needs `--allow-missing-history` if an archive may have had blocks that no source has. That includes an archive that was only down, since its directory looks like an old copy.
- Each start of `--follow` reads the whole backup, on all cores, before it says "is current" or reports its lag. The log is appended meanwhile. So the alert on the lag can fire after a restart of a large backup's follower. Later readings take at most a twentieth of the time.
- A bit that rots without a write is found only by the next reading.
- No format changes. Shares and gathered states gain the file that whole backups had, and `followed-files.json` also lists the other shares' files.
