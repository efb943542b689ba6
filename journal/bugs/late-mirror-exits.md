# A mirror that was behind every log exited

**Found by** an independent model that read the manual. Rank 2.

**How it showed.** The mirror exited, and told its owner to empty a sound directory, which gives up all that it has proved.

**A first step.** It exits only once [every voter's log is too short](mirror-exits-at-one-short-log.md), and says to move the directory aside.

**Cause.** A mirror also needs the rewinds, verdicts and members of the purged entries, which only a copy of the state has. To copy again unproved would let a cluster make a mirror accept any state.

**Fix.** If the cluster has an archive, the mirror copies the state beside its own. The copy is installed only if it has all the old headers, keeps the finalized block, and each new block's witness replays from its parent's roots to its own (`copy/succession.rs`, `running/missed_blocks.rs`). A crash before that leaves the old store, and a short disk never gives it up.

**Rejected.** Having archives keep the whole log, which would store every block's writes a second time and help no present cluster. Passing over dropped blocks, whose headers and events a mirror would then show unproved.

**Tests.** `cli::mirror::a_mirror_that_the_log_has_left_behind_catches_up_from_an_archive`, `…_stops_at_a_missed_block_that_no_archive_proves`, and the store's `state_copy::a_proved_copy_replaces_only_…`. None has an archive that sends a false witness. The verifier's own tests have those.

**Cost.** A whole copy, on disk beside the old state, and a witness for each missed block. The mirror serves nothing meanwhile, and a restart proves them again. Such a copy does not count in `copied_bytes`, by which `chaos` sees what a mirror took on trust.

**Limits.** It still exits without an archive, even if the window has the blocks. So it does if it missed a block that was dropped and has left the window, or one too large for a witness.
