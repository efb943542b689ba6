# A fallen leader's block takes a lost one's number

**Found by** an independent model tester.

**How it showed.** A leader fell with one block that only it had logged. The others gave that number to another block, and then one died and one was put back. After `admin lost`, the first block got the same number.

**Cause.** The numbers [leap](../leaping-numbers.md) at the next leader's first entry, and older entries are committed before it.

**No rule on the logs alone can tell.** Let A have the entry, let B lack it, and let C be named. In one history A and C saved the entry, it was acknowledged, and the power failed before A noted that. In the other only A had it, B and C gave its number away, and B was put back. A and B have the same bytes and hear the same in both. The first needs the block under its number, and the second forbids that. So something more must be on a disk.

| Option | Verdict |
|---|---|
| Renumber or drop entries in doubt | Breaks the first history, which is within the assumptions |
| Refuse the command while there are any | Most power cuts under load leave some, and the operator knows no more than the servers |
| Have a majority sync that an entry is committed, before anyone sees its block | It would tell all cases apart. But it is the [second sync](../lost-voters.md#the-second-sync) in every commit, with a cut of every log, which was the source of the override's bugs. A flaw in it would lose blocks after a sound command. Not built |
| Have only the leader sync that | One more sync in every commit, and blocks would wait for a leader's slow disk |
| **Have a leader that is cut off note which entries nobody has answered** | Taken. With no note, all is kept as before |

**Fix, in part.** A leader whose lease has run out writes that note to its log. It syncs the note's end before Raft hears an answer to one of those entries. At its next start, or at the fence if it still runs, it drops them. That is the same as a crash before its own write, which Raft allows.

**Cost.** Two syncs around each partition of a leader that has entries under way, and a new kind of log record. It sends no heartbeats during the second, so that a disk which hangs just then deposes it. A restore from such a voter, once it has restarted, lacks those blocks. They were acknowledged only if a later leader had them too.

**What stands.** The entry is still kept if the leader died within its lease of 0.5 s, or if a survivor other than the leader has it. The second takes five voters, or a leader that also lost its own write.

**Tests.** In `replica::gone_back`: `a_fallen_leaders_block_does_not_take_a_lost_ones_number`, `nor_does_it_if_that_leader_never_stopped` and `a_leader_withdraws_no_block_that_it_has_committed_after_all`. `a_leader_whose_disk_hangs_before_…` holds that such a leader stops nobody, but it passes without the silence too, since a short tail lets it hand over. The model has `a_leader_may_withdraw_what_no_peer_has_answered`. `nor_does_it_if_another_of_five_voters_has_logged_it` and `nor_does_it_if_that_leader_died_within_its_lease` are expected to fail.
