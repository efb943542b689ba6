# Holders that had stopped in a fold could not be restored from

**Found by** an independent model tester (`restore-fails-on-folding-holders`). Rank 2.

**How it showed.** A voter and all three holders, which each verified, were refused with "it has yet to fold stripe 0 of tree 2". All holders fold at the same moment, so one power cut does this.

**Cause.** A source is opened only for reading, so its fold is never finished, and a holder lends no piece while one is under way. Writing the test showed a second case: after the extents have finished and before their crowns are saved, the holder lent nothing at all.

**Fix.** `verify` already laid the fold's journal over the files. That view is now `cut_fold.rs`, and a holder that is open only for reading lends from it. The receiver proves each piece as before.

**Test.** `cli::restoring_holders::a_holder_that_has_stopped_in_a_fold_is_restored_from`.
