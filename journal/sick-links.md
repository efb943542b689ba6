# Links that lose large packets, and dead connections

## The problem

Two scripts of an independent model tester put servers in network namespaces. With five voters on jumbo frames, the leader's switch port went back to 1,500 bytes: no block was made in
15 s, nor in 240, and all five said that they were ready. And one silently dropped connection from a voter to the leader failed a commit after 10.2 s. Every watch that we had, from Raft's
heartbeats to the holders', used small messages, and most used a connection of their own.

## What was chosen

| Rule | Where | Covers |
|---|---|---|
| **Once a second, a sign of life is padded to a full packet, and so is its reply.** A new connection's calls are padded until one has passed | `peer/full_packets.rs`, on the control lane and the bare connection | Voters' probes and heartbeats, followers' pings and reads of the tip, holders' heartbeats, and the fork servers' pings of holders |
| **A lane whose bytes go unacknowledged for 1.5 s is dialled again,** by `TCP_USER_TIMEOUT`. A call that has waited 0.5 s sends an HTTP/2 ping, so that there are such bytes | `peer/dial.rs` | Entries, layers, copies and mirrors. The bare connection has 1 s |

The first rule decides nothing. TCP delivers in order, so a lost full packet stops every small message behind it, and the half-dead server becomes a dead one. Elections, relays, routes to
twins, readiness and `status` already deal with those. The padding is as large as the connection's segment, so on plain Ethernet it is one packet.

| Not chosen | Why not |
|---|---|
| Count failed submissions against the leader, as the tester proposed | It needs a rule like it for each role and lane. It sees nothing until a commit has been lost, and only the voters that submitted would complain |
| Pad every probe | With jumbo frames, 0.7 Mbit/s each way for each pair of voters |
| Pad only once some call is slow | The voters that have no work must be told to try too. By arithmetic that took 3 to 3.7 s |
| A shorter timeout for HTTP/2's pings | A ping waits behind the lane's data, so a slow link would look dead, and each new try would begin the entry again |

## What it gains

Each figure is one run of a debug build on a busy machine.

| Fault | Before | After |
|---|---|---|
| The leader's port drops large packets: the slowest commit | None ended | 1.9 s; 1.2 s |
| A voter's connection for commits is dropped: that commit | Failed after 10.2 s | 2.6 s; 3.0 s with a timeout of 2 s, which was therefore lowered |

**A healthy cluster pays** one packet each way, each second, on each connection that carries signs of life. That is 47 kbit/s for one of five voters, or 290 with jumbo frames. By arithmetic it is
under 20 MB/s in all at the full peak. The padding has no timer, so it cannot fire falsely.

## What stands

- **`TCP_USER_TIMEOUT` also ends a connection whose receiver reads nothing for that long.** A paused server is cut off by its probes anyway. But a TCP proxy that passes under about 2 Mbit/s
  can keep its window shut for 1.5 s, and a large entry would then be begun again and again. Raising `leader_lease_ms` raises the timeout.
- For that reason **clients do not set it.** A client that is uploading to a sick server waits as long as 128 kB/s would explain, up to 8 s, before it turns elsewhere.
- A proxy that acknowledges bytes and drops them hides a dead connection from TCP. The lane for entries then still takes 20 s to be dialled again.
