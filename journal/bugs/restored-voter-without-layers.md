# A restored voter that kept no layers was refused beside its backup

**Rank 3. Fixed with `--block`.** A restore may name the first restored voter's data beside the backup's shares, so as not to work the log's blocks out again. That voter keeps those blocks' layers only if they are smaller than the state. Otherwise its window does not reach back to the shares, and `restore` failed with "no holder has extent". Nothing was lost, and the shares alone restored.

A test met it under slow syncs, where its log grew to 596 blocks. `restore` now goes on without that source, if the others lead to the same block. `a_restored_voter_that_kept_no_layers_…` failed before that.

Without `--block` the refusal stands. The voter may then be further than the backup, and leaving it out would restore another chain.
