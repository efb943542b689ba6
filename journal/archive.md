# Keeping every block

## Problem

Proofs ended with the window, at 8,192 blocks at most. Three things grow with a window: a mapping for each layer, 18 bytes of memory for each key, and a start that reads every
layer's keys. At 14,400 default blocks a day, none of them lasts a week. So a longer window could not be the answer.

## Reading by position

These were reasoned, and only the kept one was built.

| Design | Verdict |
|---|---|
| Never fold: one frozen base, and the tip read through all layers | One base, but the tip, commits, copies and repair would each need a second path, on the one server that is seldom tested |
| Undo records at each fold, over the live base | No second base. But an immutable file cannot link to a later one, so each node needs an entry in an index of versions: about 200,000 a default block |
| A first state that is filled as folds overwrite it | Saves the second base, but a hole and a lost write look alike, and the read would then serve a newer record |
| **An ordinary follower, and beside it a frozen base under all the layers** | Kept. The second base is less than a day of history even at 2 billion leaves. Four functions of `Block` turn to it, so forks and `changes` came free |

The layers keep their format and are linked by the same function. They lie end to end in files of 64 GiB, and are read with system calls through `Gather`, a level of the tree at a time
for a whole batch. Mapping them was ruled out by the page tables and by the two bytes of residency that a mapping keeps for each 32 KiB.

## Reading by key

A low leaf at an old block is the greatest key, not above the one asked for, among the leaves below that block's size.

| Design | Verdict |
|---|---|
| Walk today's index backwards until a leaf is old enough | The walk is as long as the tree has grown by, and with ascending keys it is the whole history |
| Sorted runs of keys by age, with the least index of each stretch | Merges rewrite the history, and need room for it twice |
| A search tree that is copied on write | About 11 nodes a key, a third more disk |
| **Each leaf points to the low leaf that its key had before its block** | Kept. 16 bytes a leaf of an indexed tree, written once, and it follows from the layer alone |

The way starts at today's low leaf, which the store's own index gives. With random keys it has about the logarithm of the tree's growth in steps. With ascending keys it passes every block, so
each leaf also has a skew-binary jump pointer. The leaf at the end is checked against the key, so a wrong pointer gives an error and never an answer.

The price shows after a gap: today's index then has leaves without pointers. A span that has ended therefore builds a key index of its own, once, with the base's builder.

## Other choices

- **Dropped blocks are not kept.** Their leaves are not in today's index, and their layers can be deleted before their ancestors are final. Neither is impossible, but nobody can prove anything on the chain with them.
- **A copy sends bodies, and links them again.** Copying the tapes as files would be quicker. But one mechanism now makes a backup, starts a second archive, closes a gap and repairs a block, and all of them hash what they take.
- **Clients choose the archive,** and servers do not forward. A forwarded read would hold memory on two servers under the wrong identity. A client remembers the newest block that needed an archive, which saves the refusal's round trip.
- **It goes on without its setting.** Otherwise one start with an old config would fold blocks away for good.

## Healing

An archive that had to copy a state asked the other archives once, before its store opened. If none answered, the gap stayed. The same held for one that started alone, and for a damaged
first state. The documented cure was to empty the data directory, which destroys whatever only that archive has. These were reasoned, and only the kept one was built.

| Design | Verdict |
|---|---|
| Wait before opening until an archive answers | The only archive, or two that both have a gap, would wait for ever while the logs move on |
| Close the store now and then, and copy as before | Ends its forks and takes no blocks for as long as a copy lasts, which can be days |
| Fill the gap, and keep both spans for good | Needs no deletion. But each absence leaves a base and a key index behind, and no peer has a copy of that base to repair it from |
| Repair a first state page by page | Least traffic. But it needs a writer for a base that is frozen, and does not help when a manifest is lost |
| **Extend the earlier span over the later one while serving, then delete that** | Kept. All archives end as one span with the same origin, so a damaged first state is replaced by a peer's files and the layers stay |

The price is that the later span is on the disk twice for a while. The copy before the store opens stays as one try, since it spares the second base when another archive does answer.

- **A block finds its span at each read.** A fork of an old block can outlive the span that it was opened on, whose low leaves end where it stopped growing.
- **The heir is hashed at the block where the old span began.** Hashing each new layer is not enough: damage in a part of the heir's base that no layer touches would replace a sound copy.
- **The copier takes headers from its own chain.** It used the donor's before, and could end up ahead of its store. That removed one request.
- **Two archives mend each other from partial damage.** One with a lost first state and 300 blocks, and one restored from a backup at block 20, both ended whole.

Two of four planted bugs were missed at first, both in the archive. The load's pins kept the servers from folding, so a run of 15 s had only about 60 answers at old blocks, and no
search looked for a key that came after its block. Pins now last 2 s in a run with archives, and readers search for the next leaves. A run of 60 s has about 3,500 such answers.

## What went wrong

- `changes` failed at exactly one block, the oldest in the window. It is readable and so not in the past, but its layer is folded. The test that walks every block found it.
- A new archive could not join a spread cluster. A server without a state knew only the voters, and the holders are followers. It now asks a peer for the members.
- Blocking on the archive's reads from a thread of the runtime would have hung on a cold page, since those reads yield to that runtime. Reading the code found it, as warm tests never would.
- The archive synced every 64 blocks. That is 1.6 GB of default blocks, and on a disk that really filled up it wrote them again at every try. It now syncs every 32 MB.

## Measured

Times are medians. Neither run had a quiet machine to itself.

| | 1,000 default blocks | 100,000 blocks of 20 transactions |
|---|---|---|
| Where | A voter and an archive on two nodes of 4 cores and 16 GiB, the client beside the archive | One shared machine at a load of 65 to 140, stores on tmpfs, history on disk |
| Seed, window | 2 million leaves, 16 | 1 million leaves, 256 |
| Bytes a block | 25.6 MB | 94,529 |
| A proof in Rust, at the tip and at the oldest | 0.44 and 0.39 ms; 0.47 and 1.01 ms with caches dropped | 0.61 and 0.85 ms |
| The same, in the middle of the history | 0.5 to 1.6 ms; 2.2 ms with caches dropped | 1.5 ms |
| A proof in TypeScript, at the tip and at the oldest | 0.56 and 0.73 ms | 1.59 and 0.82 ms |
| `forkwood proof get`, from start to end | 27 to 46 ms | 47 to 82 ms |
| A start after a kill | 1.5 s with 41 blocks to catch up on; 0.8 s cold | 0.7 s, warm |
| Open files | 72 to 77 throughout | 78 to 81 throughout |

The oldest block is the cheap one, as most of its path lies in the frozen base. A cold block in the middle took 4.7 times the tip's latency, so the bound of three does not hold for every block.

Memory and mappings rose with the state, by about as much as the voter's or less: 269 MiB at block 10,000, 384 MiB at block 100,000, and 238 MiB after a restart there.

Copies were timed on 22,000 such blocks, for want of disk for three copies of 100,000: see [performance.md](figures-before-0.4.0.md#archives-and-changes). About a quarter of a backup's CPU is hashing. Its rate
of 50 to 330 blocks a second varied with the machine's load. That run showed two faults: `cluster add` gave up after two minutes of a copy that was going well, and the scrub held a replaced span, and so its files, for a whole pass.

## Open

- A damaged first state is replaced only from an archive that has that block. One that began later cannot help, even where it has the same leaves.
- The copy before a store opens has no deadline, and the voters keep more of their logs meanwhile, as for any state copy.
- A start builds the key index of a span before a gap, and waits for it. With billions of leaves that takes far longer than 10 s.

## The files

`DATA/archive/ORIGIN/` is one *span*: the blocks from a folded state at block `ORIGIN` on. There are
several only around a gap, or after one that cannot grow. A *tape* is one run of bytes in files
`NAME.0`, `NAME.1`, ... of 64 GiB.

| File | Holds |
|---|---|
| `base/` | The top and the parts of a [folded state](../docs/reference/formats.md#the-folded-state), without a key index. It never changes. The span's first block is that state's `started` |
| `layers` (a tape) | The [layer](../docs/reference/formats.md#a-layer) of each canonical block after `ORIGIN`, end to end, with links that reach back to `base/` |
| `addresses` (a tape) | For each number after `ORIGIN`: 8 bytes of its layer's address, 4 of its head's length, and a checksum seeded with `ORIGIN` and the number. A dropped block leaves a hole |
| `lows-T` (a tape) | For each leaf of indexed tree T past its size in `base/`: 5 bytes of the index of its key's low leaf at its block's parent, 5 of a skew-binary jump, 1 of the jump's rank, a zero, and a checksum seeded with `ORIGIN`, the tree and the index. Padding leaves holes |
| `manifest` | `FKWDSPAN`, version 1, `ORIGIN`, the last block, a store's name (its top's salt) and the last block that was compared with that store's chain, a 1 that says that [its layers adjoin](bugs/archive-mends-over-the-next-block.md) up to there, and a checksum. Version 0.2.0 left out the store and its block, and releases up to 0.5.0 the 1. It is replaced after the tapes are synced, and the store folds no further than it says. If it is lost, a start hashes the newest 256 blocks and writes them again |
| `keys/T/` | Only in a span that does not grow: a key index as of its last block. A start builds it again, in `keys/unfinished/`, if it is missing or damaged. Without one, keys are followed back through the next span, unless a gap lies between |

`DATA/archive/orders/` has a file for each block, with the order of its writes for its witness.
While that volume is full, new ones wait in `DATA/orders/`.
`DATA/archive/window/` has the layers of a store that was replaced, until a span has them or the
chain has dropped them. Those for which it has no room are in `DATA/layers/window/`.
`DATA/archive/unfinished/` is a span that is being made or deleted, and a
start deletes it. `base.new/` in a span is a checked first state, which a start puts in place of
`base/`. `ORIGIN.new/` is a complete span, which a start puts in place of `ORIGIN/` after setting
that aside.
