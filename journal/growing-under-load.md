# Healing a large holder, and knowing when room runs out

## Healing was quadratic

Each extent that arrived was merged into its tree's whole key index. One holder took a whole copy from another, with extents of 65,536 leaves ([heal.py](results/wide/heal.py)). The smaller has about as many extents of each tree as a usual holder has of one. Each ran once, on a busy machine.

| Extents | MB | Written, MB: before | After | The taker's CPU, s: before | After |
|---|---|---|---|---|---|
| 17 | 122 | 165 | 144 | 4.1 | 4.1 |
| 170 | 1,202 | 4,849 | **1,563** | 57.0 | **44.1** |

| Option | Verdict |
|---|---|
| An index for each extent | [Rejected before](extents.md): every key would search them all |
| Index nothing until the last has come | Nothing serves meanwhile. And one step would read every leaf while folds wait, which on a large holder could outlast the ten minutes that the floor waits. It would then fetch everything again, for ever |
| Merge beside the folds, and replay what they added | No fold would wait. But the merge reads leaves that a fold may be tearing. Not built |
| **Sort each extent's entries as it comes, and merge once they are as many as the old** | Chosen. Each entry is written about three times at most, and no step is longer than the last one used to be |

Sorted entries of a full stripe survive folds, since its keys are final and an old reach stays an upper bound. A batch also ends when nothing more of that tree is to be fetched, when a fetch fails, or when the next is less urgent. The price is that up to half of what has come is not yet serving.

The merge had a square of its own, found by reading. Each stretch of keys read a page of every old segment, also of those that lie elsewhere: by arithmetic, twice the useful work at a billion entries. It was not measured alone.

**Folds still wait for the last merge,** which rewrites the whole index. That was not timed at 15 GB.

## Days of room

The old warning came at a tenth of the state, which is hours at the peak and years on a quiet chain. The leader's table now keeps the trees' sizes every ten minutes for an hour, so the rate outlasts an election. Running the planner on future sizes would be exact, but a year of the peak is 12,000 extents and takes a dozen plans. So it is arithmetic: whole extents, by disk and by memory, with one copy at most on a holder. In the simulator:

| Holders | Told, h | Until an extent had no place, h |
|---|---|---|
| 27, short of disk | 13 | 14 |
| 30, short of memory | 11 | 13 |
| 6 large ones | 22 | 22 |

## Growing under load

This needed no change. [grow.py](results/wide/grow.py) ran 60 slots of 2,000 transfers every 2 s. Twelve small holders ran short of room, three more were started, then three large ones, and the fifteen were removed. No slot was missed and no answer wrong. The worst slot took 1.4 s and the median 0.56, in one run on a busy machine.

In the simulator, 48 holders' 369 extents moved to nine large holders in 394 fetches if all were removed at once, 444 by threes, and 527 one by one, since a small holder with room is filled first. The manual says to remove them at once.
