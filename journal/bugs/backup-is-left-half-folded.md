# `backup` left its copy half folded, so `verify` passed flips in it

**Found by** [the drill](../operator-generator.md): seed 83 flipped a bit in `base/top/T.nodes`, and seed 7616 one in `base/keys/1/1.keys`. Both were whole backups of spread clusters. Rank 1, though no answer was ever read from those bytes.

**How it showed.** In a backup with 14 layers, 21 of 42 flips in one tree's top passed, and none in the same cluster's backup in shares. In seed 7616 the index's manifest did not list the flipped file.

**Cause.** Such a copy has layers from before its window. To record its inventory, `backup` opened it for writing, which began to fold them, and closed it at once. `verify` checks a base as at the block whose fold has begun, and so not the records that the fold is to replace. The first guess was that every such backup must have those.

**Fix.** The inventory is taken from a copy that is open only for reading.

**Still so.** A copy with a history has to be opened for writing, to join that to its state.

**Test.** `cli::small_files::in_a_whole_backup_that_has_layers_from_before_its_window`.
