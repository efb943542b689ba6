# An override dropped acknowledged blocks that a sound disk had logged

**Found by** an independent model tester that attacked the fix of [override-reuses-number](override-reuses-number.md), which caused it.

**How it showed.** With one voter down, the other two acknowledged 30 blocks and were killed, the leader for good. After `skip-catch-up` up to three blocks were gone, though the survivor's log had them.

**Cause.** After a crash a voter knew only its store's position to be committed, and one log of three proves nothing.

**Fix.** The log notes how far it is committed whenever Raft learns that, and an override keeps that much. The note is written at once, so it outlives a kill, but it is synced only with the next entry, so commits wait for no more syncs.
It also replaces what one run of Raft used to hand to the next.

**What stands.** A block is still dropped if the only remaining log that has it never got the news of its commit, or lost the note in a power cut. From that log and a peer whose disk may be old, it cannot be told from an entry that the
missing voters replaced. Keeping it there would give a number twice. The tester's script, which kills both the moment that the last block is acknowledged, lost blocks in 4 runs of 4 before, and
in 1 of 5 after. Committing the tail again after the leap would keep the leaves, but under another number, so the acknowledged block would be gone all the same. Acknowledging only once a majority has
synced the news of the commit would close it, for a second round in every commit; that was not built. `a_block_whose_only_remaining_holder_does_not_know_of_its_commit_is_kept` shows it, and is expected to fail.

**Test.** `replica::overrides::a_block_that_one_voter_knew_to_be_committed_before_it_was_killed_is_kept`. It fails without the fix.

**Cost.** One small unsynced write for each advance of the commit index, not measured. The log has a new, last kind of record, which 0.2.0 cannot read.
