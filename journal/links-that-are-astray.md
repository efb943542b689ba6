# Links that are astray

## Problem

Links name nodes by ordinal, and releases up to 0.5.0 could [replace a body by one with other ordinals](bugs/mended-squash-gives-wrong-leaves.md). Such bodies are on users' disks, and so may be the links that a repair has left wrong. Their checksums hold.

## Options

| Option | Verdict |
|---|---|
| Salt each link's checksum with its node's position | On paper. It costs a read nothing, and old links would fail and be made again. But it is a new format for every archive's tape, and the release before could not read it during a roll |
| Check the node behind a link into another layer | **Kept,** but not enough alone. A layer that was linked through a wrong node has inherited pointers to the base, and there is no node to check |
| Work all links out at each start | Only a map's part of a body can differ, so the other trees would be read for nothing |
| **Work the maps' links out at each start** | Kept. All layers are compared side by side, and mended in order from the first that differs. A crash in between changes nothing, since the next start does it again |
| Do that once, behind a marker | On paper. One more file that can be old, lost or copied, and a step back to the old program would outdate it |
| Write an archive's later blocks again in place | On paper. They would move under their readers, and a crash would leave the only copy half moved. Making the span again beside the old one existed already |

## Wrong guess

That a stored link always equals the one worked out now, up to folding. A link may say that a subtree is all padding, where the folded parent can only say "the base". That is right or inherited, and nothing in the layers tells which. A start writes "the base", which is always true, and `verify` accepts both.

## Cost

No format changes. A start reads the maps' links of the whole window: 0.10 to 0.13 s for 31 layers of 8,000 transfers (700 MB, in the page cache, three servers on three busy cores). A cold disk was not timed. A read has one more record for each link that it follows into another layer; most reads start at the latest writer, and follow none.
