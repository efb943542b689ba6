# What a long copy keeps

## The problem

A copy of a whole state takes each piece as of whatever block its donor has just folded, and every layer that the donor folds meanwhile. Both sides kept a mapping for each of those, and Linux allows a process 65,530. An independent model tester showed [the donor's abort](bugs/slow-copier-ends-its-donor.md) and [the copier's](bugs/long-copy-uses-up-mappings.md).

## What grows with a copy's duration

| Kept | Bound |
|---|---|
| The donor's folded layers, and the lent window's layers and orders once they are pruned | 8,192 mappings for all sessions together, beside the bytes as before. A copier that keeps up lets go of them as it goes |
| The copier's mappings, if it gets all the leaves | 8,192 and the donor's window |
| The copier's mappings, if it does not | 32,768 and the donor's window. Past that it fails, and starts again |
| The copier's layer files | Only its disk |
| Descriptors and threads | They do not grow |

## Options for the copier

These were weighed by reading. Only the last was built.

- **Start again past a limit.** Then a state that takes hours could never be copied on a fast chain.
- **Fold while the pieces come.** It would bound the disk too. But a stripe that has not come cannot be folded into, and nothing can be checked before the chain is there.
- **Read layers into memory and not map them.** That trades mappings for memory.
- **Fold first and check afterwards.** Chosen. The check of a layer whose fold has begun only hashes the places that it changed, as of the newest such block. It reads the same records from the base as from the layers, so it can run after the fold, with one layer open for each core. Folding reads no links, so those layers are linked as if their parents were folded, which needs no other layer.

A copy of up to 8,192 blocks still checks first. There, a layer that fails costs one repair. In a long copy, it costs the copy.

## What it costs

Nothing stored changes. Whether a copy is long follows from the progress that earlier releases saved too, so theirs go on. A long copy that resumes writes its window's layers once more, with new links.

A copier that falls 8,192 blocks behind its donor starts again, where before it had 4 GiB. So does a backup of a spread state that lasts 32,768 blocks: its shares are of different blocks, so it must keep every layer between them, and a restore opens them all.

## What was seen

Both scripts ran on a debug build, side by side on three cores of a busy machine. The donor had at most 5,518 mappings at the nine looks during 90,000 blocks. The copier stayed at 8,393 mappings up to block 65,000. Once its link was fast, it had not ended within the script's 90 s, was killed, and was ready 26 s after its restart. Where that time went was not measured.
