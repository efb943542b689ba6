# `verify` passed flipped bits in twelve small files

**Found by** an independent model tester, on cd8b2a00. Rank 1: the manual says that `verify` finds any flipped bit.

There were three causes.

| Files | Cause | Rule |
|---|---|---|
| `raft/recorded`, `raft/receipt-key`, a backup's inventory. By reading also `share.json`, `followed`, `followed-files.json`, `first-archives.json`, a mirror's `receipts` and the voters file | They had no checksum, or `verify` did not read them. A flip in the inventory lowers what a restore insists on, and one in the key voids every mirror's receipt | All are *notes* (`disk/src/note.rs`), which end in a line with their checksum, and `verify` reads each. It follows `recorded` to the voters file |
| `base/keys/T/manifest` of a server without leaves | The loader wrote empty indexes that nothing opens or repairs | It leaves none |
| One place in `base/top/T.nodes` | It is a gap: the place of a right sibling that does not exist yet | Gaps of the top must be zeros. The scrub and a repair clear them |

**Files of earlier releases** have no checksum, and are read as they are. A file counts as a note if either the line's label or its checksum matches, so no single flip makes it look old. A voter rewrites its two at its next start. A finished backup is never rewritten.

**What `verify` finds, a running server must mend,** or `chaos` and an operator wait for ever. So an idle voter compares its two notes every 10 s. A tester found that this left out the voters file and a mirror's `receipts`, which are now compared too.

**A sibling.** Any error in reading `receipt-key` made a new key. Now only a missing or damaged file does.

**Not covered.** The unused bytes of a part's files (the padding of a set's page, and the gaps at its right edge) are still not checked. No start, read or restore looks at them, and to check them would need a repair of its own. `in_the_bytes_of_a_part_that_no_record_uses` is expected to fail. Nor are some bytes of a spread backup's top, as [the drill](../operator-generator.md) found. That came from [a fold in the backup](backup-is-left-half-folded.md). A store that has stopped in a fold still has records that a layer has replaced. `verify` says that it checks neither kind. A flip that hits the top's gaps while a fold is under way shows only after that fold.

**Tests.** `cli::small_files`, which flips bits in every file of up to 300 bytes of a voter, an archive, a mirror, a holder, a share and a followed backup; and the unit test in `note.rs`.
