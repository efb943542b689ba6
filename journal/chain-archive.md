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
