# A file that was deleted under a running server still counted

**Found by** an independent model tester.

**How it showed.** Each copy lost its file of leaves in turn, and no scrub noticed. After a restart of all, the leaves were gone.

**Cause.** Every check read through the open descriptor or its mapping, which outlive the name.

**Fix.** Each pass of the scrub begins by comparing the open files with what is under their names. One that was deleted or replaced is copied back from the descriptor, which needs no peer. That covers the columns and manifests of extents, bases and archives' bases, the archives' tapes, the layers and `chain`. A part whose file cannot be put back, as on a full disk, counts as damaged until it can.

**Not covered.** Key indexes and the chain's index, which a start builds again. A part's own directory is made again, but none further up, since it may be a volume that is gone.

**Not chosen.** Stopping the server would close the descriptor, which may be the last copy. Opening the part again would leave readers with two tables of ages for the files that stay.

**Cost.** A `stat` or an open for each file and pass. A read of a record reaches its file through its mapping, which is one more pointer. Folds wait while a file is copied.

**Tests.** `faults::extents::lost_files` in the store.

## The log, and a part's directory

A second independent model tester showed two siblings that the first fix had left. Each voter in turn lost the open segment of its log, and after a kill of all, two acknowledged blocks were gone. Now every sync of the log checks the segment's name, and puts it back before anything is acknowledged. That costs two `stat` calls for each sync, and is tested by `durable::log::tests::no_entry_is_acknowledged_…`. The other was a base that had lost a part's whole directory, and was never mended.

## A file that cannot be put back

For `chain`, a layer or a tape, that failure was only logged, so the server still counted as a copy. A model found this by reading. The store now reports damage, or for a tape the history counts as not sound, and it tries again each second. A layer that can be neither opened nor written, as with no descriptor left, is not taken for lost.

The cost is that such a server lends no state until it has room. The test is `lost_files::a_chain_a_layer_or_a_tape_that_cannot_be_written_again_is_reported_until_it_can`.
