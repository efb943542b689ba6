# Keeping headers and verdicts on disk

**Problem.** Both are kept for good, and were in memory: 0.6 KiB a block in the soak's profile, so 3 GB a year, and more at once from a committer that floods
the log with attempts. A start read the whole `chain` file.

| Option | Verdict |
|---|---|
| An embedded B-tree, such as redb | Not built. It would need its own path through the state copy, the simulated disk and the scrub, and a flipped bit that hides a verdict lets a commit apply twice |
| Arrays by number and height, and a hash table of attempts | Not built. Three mechanisms, and clients choose the attempts' ids |
| **Sorted runs that index the `chain` file, and a checkpoint** | One mechanism for all four look-ups. It follows from `chain`, so copies and backups are unchanged, and repair is a rebuild |

There is no cache beyond the kernel's. `leaf_block` used to search all headers; it now has entries of its own, which are most of the index.

A year's chain of 5 million blocks, written by a throwaway test (dev profile, a busy Zen 5 machine, warm pages, the index in one run):

| | |
|---|---|
| `chain`; its index | 1,112 MiB; 1,106 MiB |
| Opening the chain | 14 ms |
| Finding that an attempt is new; an old header | 2.6 µs; 16 µs |
| Building the index from nothing, as after a state copy | 95 s |

Cold pages were not measured.

## The files

Headers and verdicts are kept for good, but memory holds only those of the window and of the last
256 or so commands. `chain-index/` finds the rest in `chain`. It follows from that file, so it is
not copied between servers, and is built again if it is missing, damaged or of an older version.

| File | Layout |
|---|---|
| `checkpoint` | `FKWDCIDX`, the version; in postcard the chain's state after some record, that record's place and hash, the list of runs, how often the chain's version was raised, the leaps, and the newest block that a client has finalized, the last three being zero if absent; a checksum |
| A run, named by the count of events at its end | Entries in order, of 29 bytes: 1 for the kind, 16 of key, 8 of value, and a checksum that also covers the run and the place |

| Kind | Key | Value |
|---|---|---|
| 0 | An attempt | The offset of its verdict in `chain` |
| 1 | A block's number | The offset of its header |
| 2 | A height below the window | The canonical block's number |
| 3 | From the top: 1 byte for a tree, 7 for its size after such a block, 8 for the height | The same |
| 4 | A proposal's id | The offset of the header of the block that it became |
| 5 | 12 bytes of BLAKE3 of a `HeaderKey` in postcard, and the complement of the 32-bit height | The block's number |
| 6 | The id of a proposal that a squash absorbed | The number of that block |

A new run takes in the newest ones until the one before it is over twice its size. It is synced
before the checkpoint names it. A start reads only the checkpoint and the records after it.
