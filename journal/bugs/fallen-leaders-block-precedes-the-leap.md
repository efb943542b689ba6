# A fallen leader's block takes a lost one's number

**Found by** an independent model tester.

**How it showed.** A leader fell with one block that only it had logged. The others gave that number to another block, and then one died and one was put back. After `admin lost`, the first block got the same number.

**Cause.** The numbers [leap](../leaping-numbers.md) at the next leader's first entry, and older entries are committed before it.

**No rule on the logs alone can tell.** Let A have the entry, let B lack it, and let C be named. In one history A and C saved the entry, it was acknowledged, and the power failed before A noted that. In the other only A had it, B and C gave its number away, and B was put back. A and B have the same bytes and hear the same in both. The first needs the block under its number, and the second forbids that. So something more must be on a disk.

| Option | Verdict |
|---|---|
| Renumber or drop entries in doubt | Breaks the first history, which is within the assumptions |
| Refuse the command while there are any | Most power cuts under load leave some, and the operator knows no more than the servers |
| Have only the leader sync that an entry is committed | The leader may be the voter that is named |
| Have a leader that is cut off note which entries nobody has answered | The first fix. See below |
| **Have a majority sync that an entry is chosen, before anyone sees its block** | Taken. We had first declined it, for its second sync and its cut of the logs |

**The first fix failed.** A leader whose lease had run out noted its unanswered entries, and dropped them at its next start or at the fence. That missed a leader that died within its lease, and any other survivor with the entry. Then its own test failed in CI. With twelve runs at once on three cores it failed in 3 of 96, each time in the same way: as the partition ended, a delayed heartbeat of the later leader reached the fallen one. Saving that leader's vote ended the note, since it might count those entries, but nothing had replaced them.

**Fix.** [A commit has two rounds](../chosen-entries.md), and the command drops every entry that no survivor knows to be chosen.

**Cost.** One more round trip and one more sync in every commit. That page has the rest.

**Tests.** In `replica::gone_back`: `a_fallen_leaders_block_does_not_take_a_lost_ones_number`, `nor_does_it_if_that_leader_never_stopped`, and two that had been expected to fail, `…_died_within_its_lease` and `…_another_of_five_voters_has_logged_it`. `a_block_that_a_fallen_leader_has_committed_after_all_is_kept`, all of `replica::lost` and the model hold that a sound command loses nothing.
