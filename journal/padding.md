# What padding costs

## Problem

Aztec pads each transaction to 64 notes and 64 nullifiers. Empty pairs were already skipped in hashing, but everything else went by
position: a position of padding was a change in a trail, a node in an overlay, 32 bytes in the log, and its share of records in a layer
and in the base. `clients/typescript/bench/padding.ts` showed it, with blocks of 8,000 transactions of 2 notes and 2 nullifiers.

| `padding.js 8000 6`, one voter | Unpadded, before | Unpadded, after | Padded, before | Padded, after |
|---|---|---|---|---|
| Server CPU a block, median of 5 (range), ms | 321 (298 to 482) | 328 (268 to 440) | 2,512 (2,335 to 2,675) | 773 (727 to 967) |
| Layer, MB | 7.9 | 7.9 | 78 | 20.3 |
| Base bytes a real leaf | 71 | 71 | 2,006 | 380 |
| Received bytes a real leaf | 32 | 32 | 1,026 | 1,026 |

Before is `fe02a05` and after is `b2986a1`, as release builds, run in turn on a shared machine at a load of 40 to 90. A small unpadded
`forkwood bench` (2 million leaves, 12 validators, 2 builders) cost 11.5 and 10.0 s of server CPU a slot before, and 8.4 and 11.3 s after.
So no slowdown showed, but the noise would hide one of 10 to 20%.

## Trails and layers

Padding still takes a change number, so a cursor can stop anywhere in it, but nothing is stored for it. Overlays and layers leave it out,
and a link can say that a subtree is empty. The first new position is always kept: its path holds the nodes that the old end cut short
and the levels by which the tree grew, and without it a link could lead into a part of the base that is not yet written.

## The base

A transaction's records take less than a page of notes and little more than one of nullifiers, so holes alone save next to nothing.
Only the last of these was built; the others were turned down on paper.

| Option | Why not |
|---|---|
| Pack a stripe behind a bitmap | Blocks end inside stripes, so folds would rewrite a bitmap that views are reading. Packing only stripes that one block fills gives blocks under 64 transactions nothing |
| Try the usual place, and the packed one if the checksum fails | A 32-bit checksum would decide every padded read, and be wrong once in 4 billion |
| An offset for each tile, packed in the same file | About 290 bytes a real leaf. But a lost offset makes repair write over other tiles, and each offset depends on the one before |
| Order a stripe by place in the tile, so that padding fills whole pages | An unpadded path would touch up to five pages instead of one or two |
| **A fixed smaller slot in another file, and a mark** | 380 bytes a real leaf |

A fixed slot follows from the layer alone, so a fold can still be repeated. The mark is not a record that servers must agree on: if it
is lost, the tile's records fail their checksums and ordinary repair fills the hole. An unpadded tree has an empty file of marks, and
a read pays one test of a flag.

## Tests

The model and fault tests got padded writes, and passed at once, so six faults were planted. Four were caught: no first position,
a zeroed mark read as sound, a real step that follows padding, and marks never synced. Two were not: a short tile that an earlier block
began, and a peer that cannot give padding that it has only as a gap in a layer. The draws never ended a block among a tile's first
leaves, and the peer was not really behind. With both mended, all six are caught.

## Left

- The protocol still carries padding as zeros, and a state copy sends holes as zeros.
- A transaction with more than 8 nullifiers or 16 notes, or one that two blocks share, takes its full room in that tree.
- A write is checked against a fork's budget beforehand as if none of it were padding.

## The format of short tiles

**Padding** below the size never changes. A tile is *short* if one block, or the loader, filled all
of it, and it is padding after its first 8 leaves (16 in an append-only tree). It leaves a hole in
`T.leaves`, and has an entry in `T.short`, which is empty in a tree without such tiles. The entry
has the groups of those first leaves, then every node below level 5 that is above them, level by
level: 552 bytes in an append-only tree, 960 in a set and 1,216 in a map.

The [log of ages](../docs/reference/formats.md#ages) says which tiles are short, so no damage can move a tile between its two
places. A part that was just loaded, copied or upgraded has no log yet. Until its first fold it has
`T.marks` instead, with 4 bytes a tile: for a short one, the low 32 bits of XXH3 of the tile's
number, seeded with the file's salt, with the lowest bit of each byte set. A tile whose mark is
damaged by then becomes an ordinary one, and repair fills its hole.
