# Refusing blocks, and freeing what they wait for

## The problem

Three rules refused blocks, and two others freed layers, each with its own sum and its own budget. Where they disagreed, a refusal waited for what only a new block would bring, and the chain stood until the deadline for pins. An independent model tester showed two such halts, and two neighbours:

| Bug | What disagreed |
|---|---|
| [unfolded-layers-fill-the-window](bugs/unfolded-layers-fill-the-window.md) | The window's budget counted layers that had left it, which went only by batches of 8 or past the budget for pins |
| [large-leader-halts-small-voters](bugs/large-leader-halts-small-voters.md) | Voters refused by their own budgets, and the floor rose by the leader's |
| [floor-waits-for-the-newest-extent](bugs/floor-waits-for-the-newest-extent.md) | The floor tried only the newest block |
| [dead-follower-costs-holders-their-extents](bugs/dead-follower-costs-holders-their-extents.md) | Fork servers and holders shared one mark |

Reading found two more. The refusal at "twice the budget" measured the older half of the layers *by count*, so with blocks of uneven size it could hold below the mark at which they go. And the window's sum included the block that the new one pushes out, so a window that fitted exactly stood for ever.

## The rule

`pile.rs` in the crate `control` has both sides, on one scale. B is the least budget for pins of any living voter, and for keys that of any fork server. Each heartbeat carries its server's budget.

| Layers outside the window | Then |
|---|---|
| B/2 | Holders do not put folds off, and the floor does not wait for a batch |
| B | No fork server holds the floor |
| B since the floor let holders fold the block, or 7B/4 in all | No holder does |
| Twice the server's own budget | It refuses blocks |

Keys are counted by what frees them. The window's are bounded by `window_budget_bytes`. Dropped blocks go only with new blocks, so they must never refuse a window that fits: they can add at most a second window, and get the room up to M/4. The keys outside the window refuse a block only past twice the budget for pins, where they are overdue.

## Options

These were weighed by reading and arithmetic. Only the last was built.

- **A refusing server tells the leader, which then frees everything.** Each episode would begin with failed commits and a round of heartbeats, and would end all pins. With budgets in the heartbeats, no commit fails.
- **Holders are always waited for up to 3B/2.** It needs no history. But one dead holder alone would then keep half as much again. And in the tester's script B is 23 blocks, of which half is less than a pause of 4 s and the heartbeats after it.
- **A full B for holders after a full B for pins, and refusals at 3B.** Twice 8,192 layers, the largest window and its dropped blocks are already 49,152 of Linux's 65,530 mappings.
- **B from when the floor passed the block, within 7B/4.** Chosen. `FloorHistory` remembers how the window and the floor have moved within one deadline. A server that restarts forgets it, which only shortens a holder's grace.

## What it costs

- A heartbeat is up to 30 bytes longer. Nothing stored changes.
- The smallest fork server now bounds everyone's pins on a spread state, and how long a copy is waited for.
- A dead fork server and a lagging holder together keep up to 7B/4, where they kept B. A lagging holder alone keeps up to one batch of 8 blocks more.
- The index may pass `window_budget_bytes` by the dropped blocks, within M/4, and by up to 3M/32 for pins and layers that wait. It is charged to the server's account as before.

## What stands

A whole base that has no floor is not in the simulator. Dropped blocks are tested against the pure function and on one server, and not through the planner.
