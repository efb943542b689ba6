# After an override, a voter's copy waited for ever for blocks that were lost

**Found by** an independent model tester of the fixes. 0.2.0 passes the same steps.

**How it showed.** Two voters lost their disks, and the third was 20 blocks behind a follower. After `skip-catch-up`, the empty voter said for ever that it was copying the state, so there was no leader.

**Cause.** One request to the donor failed as that restarted Raft, so the next pieces came from the follower, as of a lost block. The copy then waited for the donor to reach that block, which needed a leader, which needed
this copy. Each try resumed with the same pieces: [the check on resuming](resumed-copy-of-a-lost-donor.md) looked only at the layers.

**Fix.** A server takes a piece only as of a block that its donor has passed: one that is canonical there, and from which the whole window descends. A copy that has other pieces, as a backup may, starts afresh if its donor does not
pass them within 5 s. To start afresh alone would have let one failed request cost a whole copy, each time.

**Tests.** In the store's `faults/state_copy.rs`: `no_failed_request_makes_a_copy_wait_for_blocks_that_only_another_peer_has` fails each request in turn, and `a_copy_starts_afresh_if_its_donor_never_gets_the_blocks_of_its_pieces`.

**Cost.** A new peer request, once for each block and tree that pieces are of. A piece that the donor has damaged cannot come from a peer that has folded beyond the donor's oldest block.
