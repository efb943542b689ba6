# An archive that was catching up hung for good when the leader changed

**Found by** an independent model tester, before a release had it. It came with [the announcements](snapshot-vouches-for-a-gap.md).

**How it showed.** An archive was stopped for 1,200 small blocks. As it caught up, the leader was restarted. The archive stood at block 587 beside three sound voters, and said that its disk might hang.

**Cause.** A circle of three waits. Applying waits for folding, once 576 small layers are due. Folding waits for the announcement, which goes to the leader. And a follower learns of a new leader from its next message of entries, which it asks for once it has applied the last. One message holds thousands of small blocks.
By reading, a voter that is an archive had the same circle whenever it must catch up before there can be a leader.

**Rule.** Layers that wait for other servers never hold up applying. That was so for the floor, and now is for the announcement too. Once they are announced, they slow it as any backlog does.

| Not chosen | Why |
|---|---|
| Ask the peers for the leader when an announcement fails | It ends one circle, and not the voter's |
| Hold up applying at a larger pile | The same circle, only rarer |

**Cost.** Without a leader, an archive keeps a layer for each block that it catches up on. The voters' logs bound those.

**Test.** `store::faults::pacing::an_archive_goes_on_applying_while_no_leader_takes_its_announcement`.
