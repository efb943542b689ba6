# Tying every page to its file and its age

## Problem

In format 1 a record's checksum covered its content and its position. Flipped bits, zeroed pages and truncation gave no wrong answer
in 541 trials on real servers. But an older version of a record has a valid checksum, and so has the same position of another tree.
Stale, misplaced and missing content gave 17 wrong reads and 17 wrong commits in 406 trials, and so did a `tar` of a running server.

Commits can afford a proof against the root. A read cannot: a path is 25 hashes, or 17 µs, where the read takes 2. So something
outside each page must say how new it is, and that must be tied to the manifest. The budget was 5% of the CPU.

## Reading pages ourselves, or mapping them

With a cache of our own, a page could be checked once, when it is loaded. With a mapping it cannot: the kernel may drop the page and
read it again at any time, and only then does a lost write show. So that choice came first. A C program read 408 bytes from random
pages of a 1.5 GB file, 32 at a time, on a virtual disk with a load average of 17 on 32 cores. One run, in µs a read:

| | In memory, CPU | Cold, wall | Cold, CPU |
|---|---|---|---|
| Mapping; cold with `MADV_WILLNEED` and then `MADV_POPULATE_READ` | **0.12** | 16 | 12 |
| The same, touching the pages in place of `MADV_POPULATE_READ` | | 27 | 15 |
| `pread`; cold after `POSIX_FADV_WILLNEED` | 1.9 | 14 | 10 |
| `io_uring`, through the page cache | 1.8 | 25 | 13 |
| `io_uring`, direct | | 22 | 9 |

A builder reads 284,000 records, so a system call for each would add 0.5 s to its 0.74. A cache of our own would avoid that, and at best
save a quarter of the CPU of a cold read. It would need a memory budget, eviction, and a second path for where `io_uring` is
forbidden, and it would start empty after each restart. The mapping stayed, so **the check is made at every read**.

## Options

Only the last was built.

| Design | Why not |
|---|---|
| Each page's checksum in its parent, as in ZFS | Every read would hash 4 KiB, or be checked once and for good |
| A version for each record, in memory | About 900 million records at 2 billion leaves |
| A stamp in each page, compared with a table | Records cross pages, and one stale sector of a page would pass |
| Copy on write, with a new place for each page | A map of places as large as the table below, and garbage to collect |
| **The page's age, mixed into the checksum of each record that ends in it** | Kept |

The stored checksum is the portable one, exclusive-or the file's salt, exclusive-or the age. That has three uses beyond the check. A record
goes between a layer, the base and a reply without being hashed again. The age that a record was written with can be read off it, so
during a fold a reader accepts either the old or the new one, and takes no lock. And a fold can give a page's other records the new
age only if they have the right old one, so a stale page is never made good.

The table takes 4 bytes of memory for each page that may have been written, 0.1% of the base. Overwriting it in place would have added a page
write for each page written, so each fold appends to a log, at about 4 bytes a page, and the manifest has the log's digest.

## Traps

- **One write a page in a step.** Folding 16 layers one after the other, each with its own age, looked simplest. But while the step runs
  all 16 ages must be accepted, so the third layer would give a new age to a page whose second write was lost. The step's layers are
  merged first.
- **Changing the age without checking** (exclusive or with the difference) needs no hashing, but cannot be repeated after a crash.
- **Ages are block numbers, not a count of folds.** A restored directory folds in other steps, and its count would repeat with other content.
- **A layer cannot use its block's number,** since it is built before it has one. Its mask follows from each tree's root, sizes and changed groups.
- **A repair keeps a page's age,** so it may only write what the page should have held anyway.

## Which of a tile's two places counts

A short tile has a slot, and a hole where an ordinary one would lie. Each place has its own ages, and a file of marks, which had none, chose between them. So a tile could lose
its mark, be repaired and folded in its hole, and later get its mark and slot back: the slot's page had never been folded again, and its stale records passed. That was first
put down as three faults in one tile. It took fewer: a fold that ran while the mark read as zeros also wrote to the hole, with no repair involved.

| Option | |
|---|---|
| Ages for the marks' pages | Repair cannot know what a damaged mark was, and must keep the page's age, so the old mark would pass again |
| Log the tiles that repair made ordinary | Leaves the fold that meets a lost mark |
| Fold both places | Doubles the writes of a padded tree, and fills its holes |
| **One bit a tile in memory, in the log of ages** | Built. The choice is as fresh as the manifest, and a read no longer waits for a mark's page |

The loader, a state copy and the upgrade still write marks, since they write stripes in parallel and a copy must resume. Those are read only while the part has no log. No fold has
finished by then, so both places hold the same records and either choice is right. `padding::marks_that_are_lost_and_later_come_back_bring_no_stale_record` gave a wrong answer before the change.

## Does it bite?

With any age accepted (`crates/chaos/planted/age-unchecked.patch`), all three clusters of a run of 60 trials with lost writes failed, two of them with a wrong answer. The cost is in [cold-base.md](cold-base.md).

## Unreadable pages

A mapped page that the disk cannot read raised SIGBUS, at every start if it was in a layer. Reading first with `MADV_POPULATE_READ` gives an
error, but only for pages that are known to be cold. A signal handler now maps zeros over the page, which turns it into damage that the
checksums find and repair mends. A fold must not write such zeros back, since the failure may be brief and the store may have no peer, so
once a mapping has any it reads with `pread`, and stops at an error.

## The manifest and the log of ages

**A manifest** is one sector, overwritten in place: `FKWDBASE`, the version, then in postcard the
part, the *cut*, the blocks `folded` and `started`, each tree's size at `folded`, a random salt, and
the name, length and XXH3 of the log of ages, and optionally the XXH3-128 of each tree's root and
size at `started`, and optionally the newest block that a top's records are of, if the state is
spread; zeros; a checksum. A part is read only if that digest is the chain's. One without it gets it
when it is opened beside its chain, and is not kept through a copy of the state before then. Every
record is as at `folded`, except that one which a block up to `started` changes may be as at any of
those blocks, or torn. The top's manifest speaks for the whole state. The cut is the number of
parts, or 32,768 plus the level in an extent, or 0 in the top of a server that keeps no leaves.

A page's *age* is the low 32 bits of the last block of the fold that last wrote it, or 0. A record's
mask is the age of the 4 KiB page that its checksum lies in, exclusive-or its file's salt. That salt
is the low 32 bits of XXH3 of the part's id (its low 2 bytes), the tree and the column (0 to 3, in
the order `leaves`, `nodes`, `short`, `marks`), seeded with the manifest's. So a page of another
time, place, tree, part or server fails its checksums, at every read.

A fold writes each page once, and gives the new age to those of its other records that have the old
one. While `started` is past `folded`, any age between them passes too. A repair keeps a page's age.

The ages are in memory, at up to 8 bytes a page. `ages-0` or `ages-1` logs them: in postcard,
entries of a file's number and a list of pages, each as its distance from the one before and its
age. Files count by tree and then by column, without `marks`. One more number for each tree follows
them, for its short tiles: there a page stands for 32 of the part's tiles, and its age has a bit for
each. Past 12 bytes a page the log is written afresh under the other name. The scrub rewrites a
damaged log or manifest from memory.

A start refuses a part if its log is not its manifest's, or if two of its files lack their newest
page, as in a copy of a running server.
