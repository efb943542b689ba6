# A snapshot of an archive's two disks vouched for a gap

**Found by** reading, as what stood of [empty-disk-vouches-for-a-gap](empty-disk-vouches-for-a-gap.md), and then shown by a test.

**How it showed.** An archive wrote blocks 3 to 10 to its history, and stopped before it had logged that. It came back from a snapshot of block 2, and had to copy the state. Those blocks were `block_pruned` while the other disks had them.

**Cause.** A disk that replaces its store is believed about the blocks that it skips. Nothing in the log told the newest disk from an older copy.

**Rule.** A member's history takes a block only once the log has been told. The archive *announces* all the blocks that its store has, up to its tip, so one entry lasts for a whole window. A store that is replaced leaves its layers to the history, so the disk that announced them ends up with them, crash or not.
The superblock notes which skipped blocks the disk has never had a layer for. If one of those was announced, the disk is an older copy, and the gap is `unavailable` until the other disks return or the operator runs `adopt --gaps`.

| Not chosen | Why |
|---|---|
| Announce each append | A crash between the entry and the append would put the true disk in doubt |
| Doubt every announced block that the history lacks | A rewind may have dropped it, and the log's account does not know the chain |
| Believe a gap only after a clean stop | An only archive that crashed, and was away for long, would fail every backup until an operator came |
| Wait until the archive has applied its own entry | One that is catching up would stop folding, refuse blocks, and never get there. The leader's word that it is committed is enough |

**Cost.** One small entry a window for each archive. Without a leader, an archive that has used up its announcement folds nothing, and goes on serving.

**Not covered.** A store that has just been copied takes its predecessor's layers and begins a span before it has spoken. It serves nobody until it has.

**A surprise.** The test's first version took its snapshot after a `kill -9`, and in two runs of three the archive then lacked its two newest blocks. With 2 s of rest before the kill it never did, so we take it that the chain's last events were not yet written. An announcement therefore syncs the chain first.

**Test.** `directories::superblocks::nor_does_a_snapshot_of_both_disks`. With the program before, block 5 is `block_pruned`.
