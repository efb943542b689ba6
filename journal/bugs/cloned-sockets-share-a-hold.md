# Two Aztec nodes could share one hold

**Found by** an independent model tester.

**How it showed.** A socket was started on a clone of another's disk, lagged on an orphan, and dropped the other's blocks. Two adapters that were opened together under one name did the same.

**Cause.** A clone has the same id and inode. Runs that start together also leapt to the same `seq`, so neither ever saw a higher one.

**Fix, for two that run.** The leap is random, in both connectors. The run with the lower one takes a new id at its next request, within 2 s.

**Fix, for a stopped original.** A socket saves its host's name and its directory's real path with its id, and takes the hold over only under the same two. Anywhere else it draws a new id, and neither moves nor releases the old hold. Up to 0.5.0 only the note beside the directory had that name, so such an id is kept only if the note vouches for it.

**Cost.** A directory that has moved, or whose host has a new name, leaves its old hold behind, as a copied one and a crashed adapter without a name always did. That ends when its height is final. A reorg below it waits for an operator until then, and the refusal names the hold and the command. A container gets a new name each time it is made, unless it is given one, so the manual says to do that.

## A second reading

This entry used to say that the stopped original had no fix, since a host's name would strand a hold at each new container. A second model found that to be a cost and no proof. A stranded hold delays a reorg and says why, while a shared one drops a block in silence. And a container's name can be fixed once, while each clone needed two files deleted.

| Rule | Verdict |
|---|---|
| **Bind the id to the host's name and the path** | Taken. The path is for a snapshot that is mounted on the same host |
| Refuse to start under another name | As safe, but each new container would then need an operator, and not only one that a reorg crosses |
| Bind it to the boot's id, the device's number or a network address | They change at a plain reboot, so after a power cut the next reorg would need an operator |
| Bind it to `/etc/machine-id` or to a time of birth | They are on the disk, and so on its clone |
| Bind it to the firmware's id | Only root can read it, and it changes when a container moves to another machine with its volume and name |
| Draw a new id at each start, and release the old one | The clone releases the original's |
| Draw a new id at each start, and release nothing | A node that is stopped during a reorg could never follow it |

**What stands** is a clone of the whole machine, with the same host name and path, while the original is stopped. Take a node that stops on block A, starts again, and is given B. It must drop A with no operator. Now let its clone start instead, and be given B by a source that lags. The files, the name and the messages are the same, and the original is silent in both. So the clone drops A. Sockets thus need hosts with different names, as adapters need different names.

**Tests.** `so do two that start together` in the adapter's `reorgs.test.ts`; the socket's race has none. In the socket's `reorgs.test.mjs`, `nor does a clone of its disk…` was expected to fail until now. To mount a real clone needs root, so it renames the directory, which keeps its inodes. The two tests in `hold_files.rs` cover another host and an earlier release's file. `expected to fail: nor does a clone of its whole machine` shows the rest, and its steps are those of a plain restart.
