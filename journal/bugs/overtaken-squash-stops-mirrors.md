# A squash that was overtaken stopped every mirror

**Rank 2. Fixed.** An independent model tester found it by looking for the cause of [a backup's bug](overtaken-squash-breaks-a-backup.md) in the log's other readers.

**How it showed.** One committer's squash was logged just behind another's commit of its parent. The first one's machine then died, so the attempt was never offered again. The cluster went on, and every mirror said "this server's state was just replaced" from then on. Without the parent's commit the mirror kept up.

**Cause.** A member hides the content of an entry that made no block, and looks at the attempt's verdict for that. It took a missing verdict for a store that had just been replaced, and refused the whole reply. An overtaken squash has none.

**Fix.** An entry without a verdict is hidden like a loser. Had it made a block after all, the mirror would refuse that, since its writes would not give its roots.

The only other reader of verdicts by entry is the followers' feed. It drops steps only for a refusal, which is right.

**Test.** `server::mirrors::a_mirror_passes_an_overtaken_squash_…`.
