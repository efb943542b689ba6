# Keeping the holders when the voters are lost

**Problem.** [A restore](restoring-from-survivors.md) copied a whole state. On holders that is terabytes which are sound and in place, and only the chain's few gigabytes need a new cluster.
But the new cluster has another name, `init` gives other ids, and the survivor's map may be old.

## The first map

| Option | Why not |
|---|---|
| The survivor's, without its releases. This was the plan | Its ids may now be voters', or other holders' |
| The same, with each holder naming its old id | Two sets of ids in one map until the last holder has come, and a lagging map is wrong anyway |
| Deal afresh, as for a backup | Every extent moves |
| **Only the settings and the floor** | Chosen. The planner already enters what a holder reports and the map omits |

Its price is that the first holders to start would be copied to the rest, whose own copies would then be released. So the planner assigns nothing, and keeps the layers, until it has heard of every copy or
`dead_after_ms` has passed. The copies are then regrouped by zone. In the simulator 12 holders in three zones, started 30 s apart, move nothing. With several copies in a zone the groups may come out otherwise, and some extents move.

`restore` leaves that map in the copy's stamp, which is how `found` knows not to deal. It does so if the furthest survivor has no leaves, so all hosts agree with no option.

## Holders that are ahead of the survivor

A block that a holder has folded was final in the old cluster, but may be in the survivor's window. Nothing before it can be read any more.

The plan was that applying a floor would move the window. But the holder cannot report the extent before its block is confirmed as final, and if "canonical" were enough, a rewind could come between the report and the entry.
So the holder stays unconfirmed and names the block, and the leader logs a command of the chain that makes it the window's oldest. That is decided in log order with any rewind. Rewinds are refused while the planner waits for the holders. One that beats a still later holder leaves its extents foreign, and kept.

A holder reported nothing until it was confirmed, was confirmed only under orders, and had orders only once it had reported. So one with extents could never join a map that lacked it. It now first sends a report that counts for no extent.

## The operator's step

`restore` on the holder rewrites its stamp. The stamp lists every cluster that has had the extents, and the survivor must be of one of them. Comparing only the last name would refuse the case for which foreign extents are kept: a better survivor that turns up later.
Unfinished fetches are deleted then, since a spooled slice names its own roots, and may be of a lost block.

## Blocks in a log

These need leaves. Stopped holders among `--from` are opened read-only, and the copy reads them as it would running ones, so no disk holds everything. Without them `restore` refuses, since such a block may have been acknowledged.
Leaving the entries for the new cluster to apply would need no mounts, but the leap of the block numbers would have to wait for the holders, and so would every client.

A holder that was killed in a fold answers reads, but lends no piece until it has been opened for writing, as its own `restore` does.

## Tests that changed

`a_restored_cluster_repeats_no_release` allows that the holder has no orders at all.
`holders_that_stopped_at_different_blocks_give_a_whole_state` expects its refusal to name an extent, and no longer a part.
`a_write_protected_backup_is_restored_onto_holders_that_each_get_their_share` had guessed 4 to 7 extents a holder, and now has the exact shares, which are dealt by bytes.
