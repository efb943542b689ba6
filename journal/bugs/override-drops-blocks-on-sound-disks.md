# An override dropped acknowledged blocks that a sound disk had logged

**Found by** an independent model tester that attacked the fix of [override-reuses-number](override-reuses-number.md), which caused it.

**How it showed.** With one voter down, the other two acknowledged 30 blocks and were killed, the leader for good. After `skip-catch-up` up to three blocks were gone, though the survivor's log had them.

**Cause.** After a crash a voter knew only its store's position to be committed, and one log of three proves nothing.

**First fix, which was not enough.** The log notes how far it is committed whenever Raft learns that, and an override keeps that much. The note is written at once, so it outlives a kill, but it is synced only with the next entry. A block was still
dropped if the only remaining log that had it never got the news, or lost the note in a power cut. The tester's script, which kills both voters the moment that the last block is acknowledged, went from losing blocks in 4 runs of 4 to 1 of 5. We then
wrote that loss into the manual, which was no fix.

**Fix.** From one log and a peer whose disk may be old, an acknowledged entry cannot be told from one that the missing voters replaced. So the knowledge has to be there before the acknowledgement: a server gives a success only once a majority
of the voters has synced the note (`acknowledge.rs`). One round serves all who wait. A voter that passes on a verdict waits likewise, and one that is not running Raft takes no note, since an override may be about to cut its log.

| Not built | Why |
|---|---|
| Keep the doubtful tail under its numbers | It gives a number twice |
| Commit the tail again after the leap | The leaves stay, but the acknowledged block is gone all the same |
| A second log entry that confirms the first | It doubles the entries, and the `chain` file keeps a record of each for ever |
| Apply a block only after the second round | Every reader would wait for it too, and nothing is promised about a block that was seen but not acknowledged |

**Test.** `replica::overrides::a_block_whose_only_remaining_holder_lost_power…`, which was expected to fail until this fix, and `a_block_that_one_voter_knew_to_be_committed…`. That one used to commit a second block to get the note written, and no longer needs to.

**Cost.** One more round trip and sync on a majority for each commit, rewind and finalization. A server that has a winning verdict but no majority now says `outcome_unknown`, unless it has acknowledged all that it has. The log has a new, last
kind of record, which 0.2.0 cannot read.
