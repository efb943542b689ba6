# How does a strided base become extents?

**The problem.** Releases up to 0.3.0 spread a base in strided parts, kept in step by reports between all pairs. That code had to go, and such a cluster still had to
upgrade in place, with no disk that holds everything.

**The decision.** It is the spreading of a whole base, with several servers in the place of one. A piece does not depend on the cut, so the planner only counts a share as a donor.
The old parts go by the same `drop_base`, and nothing is converted. So there is no state of the migration to lose in a crash.

| Question | Options | Taken, and why |
|---|---|---|
| Reads meanwhile | Let them wait, which was the plan. Or keep reading the parts | Keep reading. After a crash, a block can be in the logs and in no store. Working it out needs the base, and the planner's entries come after it, so waiting would never end. It costs one survey of who has what, 40 lines, and the cluster serves throughout |
| Folding meanwhile | Let the parts follow the floor. Or freeze them | Freeze. Until holders have the base, `drop_to` waits for no quorum, since a whole base needs nobody. Shares would drop layers that the only copy of a stopped server's parts still needs. The price is that layers pile up |
| The number of copies | The leader's config. A file in the data. Or heartbeats | Heartbeats. In a growth that was cut short, the leader may be a whole base whose config never had the number |
| Too little room | Delete each stripe as it moves. Refuse to upgrade. Or go on, and say what to add | The last. Every extent has stripes of every part, so no part is free before the end. A refusal would keep the operator from starting the holders that cure it |
| A share that must copy the state | Give it a top alone. Or keep the stride | Keep it, or its parts could no longer be lent |

A part that is ahead of its own top, as just after a fetch, used to wait in a list until the views caught up. It is now left out until the next start, since its donors still have it.
We first thought that nothing else could make such a part. A test found that a copy of the state does, if its donor had folded less. The copy now begins its views at the window.

## Measured

Six servers of 0.3.0 with 2 million leaves were killed under load, upgraded, and started under load again. That was a test build on a shared machine, so the times say little.
They served after a second. The parts were gone after 37 s, and in a run at a load average of 280 after 3 minutes. No answer was wrong, and every server verified.

## What went with the old design

- A server ranked holders by the round trips of their reports, and so turned from one that was far or busy. It now keeps to the copy that it is dealt, and hedges.
- A publication's relays were only servers that had reported lately. They are now all fork servers, as with whole bases.
- A server that the holders had left behind copied the state at once. It now tries to pull the layer for 15 s first, as a whole base does.

[The tests' fates](tests-of-the-strided-base.md) are listed apart.
