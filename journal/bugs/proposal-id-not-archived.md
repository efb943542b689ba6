# An archived block forked by its number, and not by its proposal's id

**Found by** an independent model tester of the Rust client.

**Cause.** A server calls a committed proposal `fork_not_found` once it has pruned the block, and the client took only block numbers to the archives.

**Fix.** After `fork_not_found` the client asks whether the proposal was committed, and if so makes the same call on the archives. An archive now opens that block off its serving threads, as it does for a number.

**Test.** `lasting_clients::a_committed_proposal_is_forked_and_read_by_its_id_on_an_archive`.

**Cost.** One more round trip before a fork or read of a proposal is reported lost.
