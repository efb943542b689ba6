# Saying how many blocks are left

## Problem

A window of 256 fills for 26 minutes, and a chain whose blocks are too large for it works until then. The first sign was a refused commit. By the budgets, a server of 4 GiB with a full window refuses blocks of 26,000 transactions, though it commits 140,000 on an empty one.

## The rule

Blocks to come are taken to be like the mean of the last eight. Until the window is full each adds all its keys and bytes. After that each replaces a mean one of the present layers, until all are replaced. If that passes the budget for keys, or the room that the leader goes by, the server's status has the count. Otherwise it has none, so the alerts need no threshold.
The refusal and the count ask the same function for the budget.

| Not chosen | Why |
|---|---|
| `predict_linear` in the alert | Every filling window rises, and it cannot know that this one levels off. `status` would have nothing |
| A share of the budget | A window that is 80% full for good is sound, and one at 5% may have ten blocks left |
| Each layer's own size | Exact, but `status` would walk up to 16,384 layers |

**A first version forgot that a block needs its room before the oldest leaves.** So a full window that refused every block had no count. Its test found that.

**Not counted:** a whole state's own growth, and layers that wait for a stalled fold. Each has its own alert.

## On a real volume

An independent model tester filled a volume of 200 MB with blocks of 10,000 leaves. The first count for the disk knew only the layers. But a block's steps are kept twice more, as its order and in the log, which added a sixth. And the last block must leave as much again as is reserved, which was four blocks more.

| Window | Blocks that were truly left | The layers alone said | With the steps and the reserve |
|---|---|---|---|
| 256 | 31, 19, 7, 1 | 52, 26, 11, 4 | 38, 19, 6, 0 |
| 36, whose layers alone would fit | 18, 6, 1 | Nothing, nothing, 30 | 32, 10, 0 |

The count is still high while a young state's layers grow from block to block. The log is taken to grow even once it is at `log_keep_bytes`, and on a follower, so a disk with under a sixth of a window to spare may be warned of in vain.
