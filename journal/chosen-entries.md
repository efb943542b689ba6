# A commit has two rounds again

## The problem

After a mistaken `admin lost`, an entry that only a minority had logged [took the number of a lost block](bugs/fallen-leaders-block-precedes-the-leap.md). The survivors' logs look the same whether that entry was acknowledged or
was replaced, so something more must be on a disk before anyone sees a block.

## Options

| Design | Verdict |
|---|---|
| A leader that is cut off notes what nobody has answered | Built first, and deleted. It needed a timer, missed a leader that died within its lease and any second holder, and a late heartbeat erased the note: 3 of 96 runs under load |
| Leap at every election | No disk is needed, but every failover would break programs that count blocks |
| A second entry that ratifies the first | No log is ever cut. But followers, mirrors, backups and restores would all have to look ahead, and every limit that counts entries would halve |
| Skip the second round if all voters have the entry | Nearly free on a healthy cluster. The command must then keep what a majority has, and an earlier leader's entry can be on a majority and still be replaced. Not built |
| **A majority syncs a note that the entry is chosen** | Taken. One rule, and no timer |

## How it is built

Raft is unchanged. The leader holds back a peer's answer until a majority has synced the note, so Raft's commit index is the only thing that anything else looks at.

The command must then drop what no note covers. Cutting logs was the source of the old override's bugs, so it cuts as a leader would: the fence appends one empty entry of its own term behind the last chosen one. A log with that entry outranks
every log with a dropped one, also that of a named voter which returns before the election. A command that stops halfway is like a leader that died.

A log of an earlier release has no note, and all of it counts as chosen. A lone voter writes none, and beside one nothing is dropped.

## What we got wrong

- A note can be lost with a disk, like an entry. A voter that had caught up without it would let a later, sound command drop an acknowledged block. So the survey's floor includes the newest note.
- A survey ended once it saw any entry of the newest leader. But the leader before may still count a forgotten note, and commit. Only a chosen entry of the newer one covers that.
- We meant to cancel the slower voter's note once the majority had theirs. That would reset a stream on the heartbeats' connection at every commit.

The model has the second round and the cut, in `the_cut_drops_nothing_that_was_committed` and `a_leader_vouches_for_a_forgotten_note_…`. Each loses a block without its clause. The other cases leave the notes out, to stay small.

## Costs

- Every entry waits for one more round trip to a majority, and one more sync there. A lone voter pays nothing. In 0.3.0 the same [could not be told from noise](cost-of-the-fixes.md) on one machine.
- `admin lost` takes one more round, and drops commits whose outcome was unknown. Their verdict is then that they did not happen.
- A voter that starts beside a dead one also waits until the newest leader has a chosen entry.
- A voter that starts on a wholly full disk, and lacks the newest note, is not caught up until it has room.
- Entries that were in doubt when 0.4.0 stopped are kept by a command that follows the upgrade at once, as 0.4.0 kept them.
