# Whether a set of voters can go on

## The problem

Three places decided this, each by a test of its own, and none by the test that the chain then had to pass. Independent model testers halted a sound cluster through each.

| Place | Asked | Missed |
|---|---|---|
| A change of voters | Whether the leader reaches a majority that can write | [Room for blocks](bugs/remove-beside-nearly-full-voter.md), and [the links among the others](bugs/remove-leader-of-parted-voters.md) |
| A drain | Whether a majority is ready | [The same two](bugs/drain-leader-of-parted-voters.md) |
| A hand-over | Whether the successor is fit | Whether anybody [could vote for it](bugs/full-disks-lose-their-leader.md) |

## The rule

`roles/voter/quorum.rs` judges all three, and a leader that [stands aside](bugs/leader-that-cannot-dial-stays.md). It takes each voter that could lead afterwards, which is only the present leader if that stays. It counts the voters that this one can call and be called by.

1. Unless it leads already, a majority of the present voters can save a vote.
2. After a removal or a drain, a majority of those that remain has the log, and can write.
3. No more voters are missing from a majority with room for blocks than are missing now.

The last is a comparison, so that each step of curing a full cluster passes. With three full voters two are missing, after one replacement one, and after the next none. A leaver counts as having room now unless it says otherwise, since it may only be paused. To remove such a one without a replacement cures nothing, so that must leave a whole majority with room. Voters that are draining count as stopped.

## Options

| Option | Why not |
|---|---|
| Demand a majority with room | It refuses the replacement, and the drain for a larger disk, that cure a full cluster |
| Allow anything while blocks are refused | It lets the only voter with room be removed |
| Log a trial entry before a hand-over | A leader that cannot send entries would have to stay. And the tip would wait for stores that are too full to apply that entry |
| **Have each voter save its present vote again** | Chosen. It is the write that an election needs, it changes nothing, and it is asked for beside the heartbeats |
| Always make that write | A stuck leader asks twice a second, which would use up a full disk's reserve. So the voters are first judged by their word, and write only if that passes |

## Costs and limits

- A hand-over takes two more round trips and one more sync. Commits go on meanwhile. It was not timed.
- A dead voter cannot be removed or drained beside a nearly full one. It can be replaced.
- A voter needs up to 1.7 s to notice a broken link. A fault within that time before a command is like one just after it.
- A leader that reaches no majority with room stays, even if another voter would reach one. `admin hand-over` moves it.

## The rule in release 0.6.0

For a change of voters, one of the voters that remain must reach a majority of them, in both directions, and that
majority must be able to write and have room for blocks. Where room is short already, a change only
must not make it shorter, so full voters can be replaced one by one. Drains and hand-overs pass the
same test.
