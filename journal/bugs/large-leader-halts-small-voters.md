# One reader or one dead holder halted a spread chain whose leader had more memory

**Found by** an independent model tester, with the script `peak/large-leader-halts-small-voters`. With a leader of 4 GiB and two voters of 1 GiB, every commit from block 137 failed as `storage`.

**Cause.** The leader let one server hold the floor up to its own budget for pins. The other voters refused blocks at twice theirs, which was less, so the leader's was never passed.

**Fix.** Heartbeats carry each server's budget, and [the floor goes by the least](../refusing-and-freeing.md).

**Tests.** `a_pin_on_a_large_leader_holds_the_floor_only_within_…` in the replica's `floor.rs`, and `no_pin_and_no_dead_server_halts_a_chain_whose_window_fits` in the planner's simulator.
