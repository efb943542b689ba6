# An emptied holder was ready at once, so a rollout destroyed every copy

**Found by** an independent model tester, on cd8b2a00.

**How it showed.** A holder with an empty disk answered `/ready` after 0.1 s, and had its extents 9 s later. A rollout that replaced disks and waited for `/ready` lost the whole base, with three copies and with five. A holder whose name still resolved to its old machine was ready too, which cost 20 to 28 s of commits.

**Cause.** "Ready" meant only that the leader had answered a heartbeat. A server that also takes forks ignored its holder's side altogether, and an emptied archive was ready before it had copied any history.

**Rule.** A server is ready only when it has what it is meant to keep. Each briefing tells a holder its *dues*: the assigned extents that survive anywhere. The holder compares them with its own disk, and waits for a voter's call to arrive in this very process. An archive compares [what it has](damaged-archive-is-ready.md) with what the log says of the others'. A silent server is taken to have what it had.

- An extent that is lost everywhere is not due, or no holder of it could ever be ready. Nor is one without leaves below the floor, or a holder would flap whenever a tree grows into a new extent.
- An emptied holder whose extents were assigned to others has no dues, and yet the cluster is short of the copies that it lost. It waits until no assigned copy is being fetched. It forgets that if it is restarted meanwhile.
- Readiness gates nothing. Load reports, drains, removals and backups go by `serves`, which is what `ready` meant before. Otherwise a dead holder could not be removed while its twins heal.

**Options not chosen.**

- *The leader decides.* Its last report may be from the run before the disk was replaced, and so may its last successful call.
- *Ready when `fetch` in the orders is empty.* The map says `Serving` for a second or two after the holder is back, and lists no fetch while every donor is silent.
- *Ready when no extent is short.* One dead twin would make every other holder unready, and stop its own replacement.
- *A new archive waits for a silent one.* It has lost nothing, and may be there to replace that one.

**Tests.** `cli::readiness`, and `dues::tests` in `control`.

**Cost.** A holder is ready up to half a second later, and a server with both roles about two heartbeats later. A holder is not ready while a rebalancing gives it extents. For up to 5 s after a holder has stopped, `status` shows its last heartbeat, so a rollout that goes by `status` must drain it first, as the manual says.
