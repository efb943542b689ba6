# On a disk with slow syncs, a server that lags never caught up

**Found by** CI, where three of the replica's tests (`handover::any_server_hands…`, `handover::a_leader_has_a_successor…` and `copies::a_copy_that_is_slow…`) waited 90 s for a voter that stayed `cut_off`. They had failed before on a
busy machine, and we had put that down to the load. The work of a whole round of fixes was refused for it.

**How it showed.** All voters had the same log. The one that took the commits had applied 1,666 entries, and the others about 1,370.

**Cause.** Applying waits while over 64 layers are due to be folded. A round of folding synced each new layer in turn, paid about 40 more syncs for manifests, keys and the top, and retired only 16 layers, since the top took one
step a round. At 15 ms a sync that is 52 ms a block, and the tests commit one every 54 ms. So the whole cluster ran at the speed of folding, and whoever was behind stayed behind.

**Wrong guesses.** `leader: None` looked like a wedged Raft. Then 66 ms a block looked like the 50 ms wait for a peer's layer, or a delayed ACK. On our own disk a laggard took 4 ms a block. What showed it was a preloaded library
that adds 15 ms to each `fsync`: with it a voter 150 blocks behind never caught up under load, and `strace` counted the syncs.

**Fix.** The layers of a round are synced 16 at a time, and the top catches up with the parts in the same round (which [ended-pin-stops-commits](ended-pin-stops-commits.md) needed too). With both, that voter caught up in 16 s at 15 ms a sync,
and in 17 s at 30 ms, one run each on a busy machine.

**Test.** `chain_log::tests::a_backlog_of_layers_is_synced_side_by_side…` in the store. The simulated disk takes one call at a time, so it cannot show the whole effect; the three tests above do on a slow disk.

**Cost.** Up to 15 short-lived threads, only when several layers wait for a sync.
