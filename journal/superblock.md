# A superblock in each volume

**The problem.** A design review classed the 345 bugs of 0.5.0's development, and put 58 down to guessing a directory's identity and contents from its listing. [One function](what-a-directory-is.md) already did the guessing. It went by over a dozen kinds of empty file in four directories, some of which operators made or deleted by hand. And the storage crates called `Path::exists` or its kin, which take any error for "no", on about 30 lines.

## What was built

- **A superblock** in the data directory, `base/`, `layers/` and `archive/`. [Formats](../docs/reference/formats.md) has its fields. It replaces `server-of-*`, `store-id-*` with its spare, its draft and `used-by`, `has-history`, `new-history`, `ended-history`, `began-empty`, `diverged`, `overruled`, `history-id-*` and `first-order-*`.
- **One rule of belonging.** If the directory and the volume both name a server, that decides. Otherwise their disk ids do. The sets of ties, their order and their drafts are gone from the server's path.
- **`forkwood adopt`** replaces five recipes of `touch` and `rm`. Unlike those it takes the directory's lock.
- **`migration::migrate`** is the first call of every opening for writing. `superblock/markers.rs` alone knows the old files, and translates them in memory, so that a write-protected backup reads as it is.
- **A lint** denies `exists`, `is_dir`, `is_file` and `is_symlink` in the six crates that keep data.

## Choices

| Question | Chosen | What lost, and why |
|---|---|---|
| Two slots in one file, as redb has them | Two files, each replaced by a renaming | The product promises to heal from any one deleted file. And a slot that is overwritten in place can be torn, so the first could not be told from damage |
| A sequence number | None at first: the first sound slot counted | They are written in order, and a change counts only once both are. [That was wrong](only-an-operator-ends-a-history.md) for a stale first slot, and they now have one |
| Preallocation, for a full disk | None | A slot changes a few times in a server's life. Mending and migrating are put off on a full disk, since they change nothing that the directory says. A start that has news to record waits for room, as it did |
| The cluster's name | Its hash | That is all that the old markers have |
| The commands' `unfinished-*`, `chain.new` and `incoming/` | They stay | They are no guesses: each is written first and removed last, and has nothing to say afterwards |
| A list of spans and ranges | No | [The log has those](bugs/missing-span-says-pruned.md), and a list on the volume goes missing with it |
| **Each member's disk id in the log** | Only a history's, which was there already | See below |
| When markers are deleted | After the slots are durable, and after the version of `chain` is raised | With neither markers nor a newer chain, releases 0.3.0 to 0.5.0 would take the directory for one of 0.2.0 and adopt any volume |
| Both slots destroyed | A refusal, and `adopt` | Empty files had no content to damage, so this is a new way to need an operator. It takes two faults in one directory while no store is open there, since the scrub writes lost slots again |

**Why the log has no id of a data directory.** We looked for a decision that would read it. A voter's is made by the survey and the voters file, which must stay for snapshots. A holder's extents are proved against the chain. For an archive, the log would learn "this is another disk", but what it needs is "the old store ended here", which only the old disk can say. So that fact is what the superblock records, and an empty disk says nothing by having none. An id that nothing reads would have been a second source of truth.

## The three wrong answers

| Lead | Confirmed on the code before | Closed by |
|---|---|---|
| [A history lacks its last second](bugs/empty-disk-vouches-for-a-gap.md) | Yes | The blocks that a disk has skipped, in its superblock |
| [A voter was filled on an empty mount point](bugs/upgraded-voters-history-is-not-missed.md) | Yes | A refusal: the chain's old stamps say who was once a follower |
| [A restored archive's first moments](bugs/starting-archive-says-pruned.md) | Yes, in 3 reads of 60 | A refusal until it has heard the log |

## What it cost, and what was checked

**The server's crates grew by about 525 lines,** where the review had estimated 700 fewer and the goal was fewer. That is `git show --numstat` of the crates' `src/`: 84 for the lint and two of the wrong answers, and 440 for the superblock. `directory/` went from 1,267 lines to 1,162, of which 49 are new, for `adopt`. Against that stand the record (247), the translation of markers (126), the migrator's call (40) and the command (50). The review had counted on deleting the checks of late mounts, strangers' files and copied directories. But each guards a promise that a test checks, and a record only changes where they look: an empty mount point has no superblock either.

| Check | Result |
|---|---|
| A power cut at each call of the migration, on embedded stores and archives of 0.3.0, 0.4.0 and 0.5.0 | Each image says the same, and opens |
| All five released programs on migrated embedded stores, and 0.5.0 on a voter, an archive and a holder | Each refuses by the format's version |
| The [operators' generator](operator-generator.md), with releases 0.2.0 to 0.5.0 given | 63 of 64 new seeds passed. The other fails on the code before too: the generator left out the changelog's step of naming the cluster in an old client's config, and now takes it |
| 49 of the testers' scripts on directories, archives, backups and upgrades | 47 hold. Two wait for an archive to be ready while it lacks what another has, and fail alike on the code before |

An independent model tester then found three ways in which it was less safe than the markers, all since mended: [a copy took a server's volume](bugs/copy-from-before-founding-takes-volume.md) and lost its layers, [markers read differently each time](bugs/markers-read-differently-each-time.md), and [a history wrote over another's superblock](bugs/history-overwrites-anothers-superblock.md). Before those fixes, this held:

| Check | Result |
|---|---|
| 276 first starts of a voter or an archive of 0.2.0 to 0.5.0, under `strace` with a kill or `EIO` at a random file call, which came in 189. In about a third, the old program ran next | Every block read, and both disks verified |
| Backups and stopped servers of all five releases, and followed backups of the last two | Each restored with its roots. No old program opened or changed the result of a backup's |
| 40 further seeds of the generator, with all five releases given | All passed |

**Not done.** Old formats are still known outside the migrator: fields that an older stamp or log entry lacks are read in place, and `inspect.rs` knows what a cut copy of 0.1.0 and an unmarked server of 0.2.0 look like. `upgrade` detects no further condition of the changelog's. Of what was kept for old programs, the message for 0.1.0's clients and untagged cursors are gone. `upgrade` still changes the config last, since after a failed upgrade only the old release can read the only copy of a part.

## Wrong guesses

- **That old data could be translated volume by volume.** Release 0.3.0 left copied directories with two servers' ties, which only the directory's own ties resolve. So a volume's markers are read with its directory's, and go first.
- **That a copied state leaves a trace.** The chain file is copied byte for byte, and the log's start is purged. What it does keep is every stamp.
- **That the chain's version barred 0.5.0 already.** A test said so, but it tried version 1, and 0.5.0 reads 2. The fixture of 0.5.0 showed it. The chain and the log are now of version 3, and a holder's own file of version 2.
- **That two slots are enough.** A fault test flips three bits in `layers/`, and hit both, so its server never started again. Each slot now has the record eight times.
- **That mending at a start is enough.** A test deletes every file of a running store's `layers/`. It had spared the empty ones.
- **That every server passes through one start.** A holder has no store, so its marker was never replaced. Trying the released program on a migrated holder showed it.
- **That any opening may migrate.** `export` and `run` opened a stopped server's directory for writing, to finish what a crash had left. That would have barred it to its own release, so they now only read one that has markers.

## The fields and the small files

The JSON files, `followed`, a mirror's `receipts`, and a voter's `receipt-key` and `recorded` end in
a line break, `xxh3 `, 16 hex digits of the XXH3 of what comes before that, and a line break. Those
from before release 0.6.0 lack this.

A slot of a superblock has these fields:

| Field | What it says |
|---|---|
| Number | Each change has a higher one. The slots of commit f2ffe7c2 have none, and their head says format 1 |
| Place, disk | Which of the four it is, and a random id. `base/` and `layers/` have their directory's. The log knows a history by its own, which is 0 for one that was restored, or begun before release 0.5.0 |
| Server | The XXH3 of its cluster's name, and its id. If a directory and a volume both have one, that decides whether they belong together, and otherwise the disk does |
| In the directory | Whether its volumes have got theirs; whether it has a history, or has ended one, and whether that has got its own; the blocks that it skipped by copying a state; whether it began empty as a voter; whether it has diverged |
| In `base/` and `layers/` | Unless it is a server's, the inode and birth time of the directory that has last opened them |
| In `archive/` | The oldest block that has had its order there |

Releases 0.3.0 to 0.5.0 had empty files instead. The first opening for writing replaces them, and
raises the version of `chain`, so that those releases refuse the directory.
