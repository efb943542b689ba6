# Only an operator ends a history, and a superblock has one owner

**The problem.** Independent model testers showed ten bugs in two families, eight of which lost old blocks or called them pruned. Earlier fixes of the same kinds had each guarded one caller. An opening recorded a history as ended whenever a listing showed none, and the refusal that should have come first ran only for an `archive/` that was there and empty. A change of a superblock read it from the disk, and made one up if it found none.

## The rules

1. **A directory that has had a history and has none is refused,** in `Inspected::check_is_mounted`, which every opener passes through. Only `adopt --no-history` records an end. A restore may read such a directory, and must then name the loss.
2. **A command that only reads opens the directory only for reading.**
3. **Every start moves a history that is a plain directory** beside the data directory. If one is there already, the operator chooses.
4. **Slots are numbered, and the higher counts.**
5. **Whoever has locked a directory owns its superblocks,** and has them in memory. Only a creation and `adopt` make one for a volume.

| | Before | After |
|---|---|---|
| Calls of the check for a lost history | 3, of which the common one had a further condition | 1 |
| Places that could record a history as ended | 4: twice in an opening, in a copy, and `adopt` | 1, `adopt` |
| Functions that move a history out | 2, one of them behind a flag that 4 places set | 1, with no flag |
| Ways in which `export` and `run` open a server's directory | 2, chosen by 4 conditions | 1 |
| Sources of an open store's superblock | 2: the disk for changes, and a copy from its opening for the scrub | 1 |
| Lines of `superblock/` | 412 | 621, of which 35 read f2ffe7c2's record |
| Lines of `directory/`, the history's move, the migrator's call and `archive/inventory.rs` | 1,394 | 1,455 |

So there are fewer checks, and more lines: the crates' `src/` grew by about 330, with unit tests. Numbers, the owner, and reading what f2ffe7c2 stored were all new.

## Choices

| Question | Chosen | What lost, and why |
|---|---|---|
| How a writer finds the owner | By the directory's device and inode, in a table of the process | Passing it down. Superblocks are changed from `state`, `replica`, the copy and the commands, and any caller that was missed would have gone to the disk again. The table replaces a global lock that was there already |
| How long the owner lives | As long as the lock on the directory | As long as the store. A server changes its superblock just when its store is closed, before a copy |
| A history inside, and another beside | A refusal | To set the outer one aside. It is right after `scp -r`, but after `restore --data` from an old backup the outer one is the newer, and nothing on the disks says which case it is |
| A history that cannot be moved, as when the data directory is a mount point | It stays, with a warning, as before | A refusal. Releases up to 0.4.0 ran like that, and their data must open |
| A lost link, with the history beside the directory | A start or `found` puts the link back | A refusal. A crash in the middle of the move leaves just that |
| `verify` and two sound slots that differ | It fails only if the first is behind | To fail for any difference. A kill between the two writes leaves the second behind |
| The format of a numbered slot | 2, which f2ffe7c2 refuses by name | Fields at the end of format 1. That program would have read such a slot, and written it back without them |
| An archive sets its own last span aside, as another chain's | It first records its history as new | To treat that as a loss. A crash before the next span would have needed an operator |

## What it costs

- **Availability.** An archive whose only span or whole history is lost no longer starts by itself, even beside a sound twin. To end an archive always takes `adopt --no-history`, where deleting the history used to do. A copy that followed links takes one `mv`.
- **Reads of a stopped server.** `export` and `run` no longer finish what a crash has left, so they build no missing key index. By reading, a look-up that needs one is refused until the server has run. After 16 kills of a follower and an archive under load, every export succeeded, and every look-up of a key gave the cluster's answer.
- **Format.** The first opening for writing bars a directory to f2ffe7c2.
- **Speed.** None on any request. Reading a superblock takes one more `stat`.

## Leads of the same kind

| Lead | Verdict |
|---|---|
| A copy of a data directory passes for its original | [Shown and fixed](bugs/clone-deletes-its-originals-layers.md) |
| An archive that is put back from a snapshot of both disks calls its last second pruned | [Fixed before](bugs/snapshot-vouches-for-a-gap.md), and its test passes |
| Founders whose `first-holders.toml` does not name a restored archive call its blocks pruned | Closed by reading. Such an archive is no member until it starts, like any that is added later, and each founder's `restore` names the blocks that it leaves out. To doubt them would make them `unavailable` for good in every cluster that is restored without an archive on purpose |
| A founder that a `restore` of 0.2.0 gave a history is not missed after the upgrade | Closed by reading, and not tried. That release gave every founder the history, and each that starts with its data is listed as an archive from then on. It takes an operator who has deleted the history on all founders but one, which is then down or empty at the upgrade. Nothing has recorded that history, so the only cure is to doubt every silent founder, [which was rejected](bugs/upgraded-voters-history-is-not-missed.md) |

## Wrong guesses

- **That `found` reaches the store only through `found_with`.** It first asks whose the store is, and that check looked at the volumes too, so it refused a lost link that `found` could have put back.
- **That only f2ffe7c2's missing numbers needed care.** Its superblocks and its log [did not open at all](bugs/data-of-f2ffe7c2-does-not-open.md).
