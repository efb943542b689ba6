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

## What a tester found

An independent model tester put each server in a network namespace, and had the switch drop packets of over 1,400 bytes (in, out or both), or all packets one way. One builder published and
committed 200 transactions every 0.3 s, on 3 voters with 9 followers and a mirror, or with 4 holders. Each case ran once, for 7 s, on four cores of a badly overloaded machine.

| The sick one | Cases | Longest time between commits | Longest that a sound server was behind |
|---|---|---|---|
| The leader | 8 | 2.9 s | Under 1 s |
| Another voter | 8 | 1.1 s | 1.9 s |
| A follower that relays | 4 | 1.5 s | Under 1 s |
| A holder | 4 | 1.0 s | Under 1 s |
| A mirror | 4 | 1.5 s | Under 1 s |
| Any of the first four, with its connections dead | 8 | 1.5 s | 1.5 s |

Whenever a member lost packets, `status` named it and no other. The builder's own server and its way there were the gap. These are slots of 3,000 transactions, on replayable forks that prefer that server:

| Fault | Before the two fixes | After |
|---|---|---|
| The server loses large packets before the upload: that slot | 5.3 s; 5.4 s | 1.2 s |
| [After the upload](bugs/commit-sits-out-a-cut-off-server.md): the commit alone | 7.5 s | 3.4 s |
| Only the client's way there loses them: two slots, twice | 5.6, 7.4 s; 5.6, 5.5 s | 2.1, 2.3 s; 1.3, 1.2 s |
| Nothing reaches the server, or nothing from the client: that slot | 3.3 s; 3.6 s | 1.8 s; 1.3 s |

**False alarms.** On a healthy spread cluster of nine, with 24 validators flat out for 48 s on four shared cores, TCP gave up no connection and no peer was suspected, with these rules or
before them. There were 72 dials and 67, one run each. Nor did TCP give one up when a voter or the builder's server had 10 Mbit/s, or 5% loss, under blocks of 8,000 transactions. With the builder's server at
10 Mbit/s, though, followers routed around the voters 12 times in four blocks, where before they never did: the voters said that they were held up. The blocks reached all servers no later.
Distance and slow proxies were not tried.

## What stands

- **`TCP_USER_TIMEOUT` also ends a connection whose receiver reads nothing for that long.** A paused server is cut off by its probes anyway. But a TCP proxy that passes under about 2 Mbit/s
  can keep its window shut for 1.5 s, and a large entry would then be begun again and again. Raising `leader_lease_ms` raises the timeout.
- For that reason **clients do not set it.** They [ask TCP whether it is retransmitting](bugs/lost-upload-explains-a-silence.md), which only Linux tells them.
- **A plain fork on a sick server is lost after 6 to 8 s, as on a dead one,** which misses the target of 3. Its writes are nowhere else, so to give it up sooner would lose forks to every
  short break. `resume_ms` now shortens both waits. A secret proposal waits for its server likewise.
- A replayable fork's commit that had reached a sick server took 3.4 s. It now looks three times as often, and so does the commit of a published proposal, which waited for 10 s.
- Each lane finds out only when it is used. With all 34 of the committing server's connections dead at once, one block took 5.3 s.
- A proxy that acknowledges bytes and drops them hides a dead connection from TCP. The lane for entries then still takes 20 s to be dialled again.

## TypeScript's uploads

Node.js cannot ask a socket about its retransmissions. So "Leave a cut-off server sooner, in every kind of commit" read them from `/proc/net/tcp` during a silence, and twelve lost uploads took 9 s and not 30. **That was taken out again.** On a busy machine, in two runs of two, both tests of slow uplinks then lost their forks to the lease, and the new test itself failed once. On a quiet one all passed. The table has every socket of the machine and was read on the event loop, which is the likely cause. That was not confirmed.

**A frozen server is another matter,** since a new connection tells it from a slow link. The client now dials one after two ticks of a silence that its upload would explain, as Rust's does. If that gets no byte in three more, the server is passed over. With 9,000 leaves, a replayable fork turned to another server after 21 ticks of 125 ms without this, and by the rule after 5 or 6 with it.

One thing differs from Rust. A client whose upload has already been cut does not dial, until that upload has arrived. Its link is then known to be slow, so a greeting may be late too, and each fork that started anew would add its whole record to the upload.

**The plain fork's 6 s stay.** The wait is `resume_ms`, for which such a fork bears any break. The client cannot tell a break of 2 s from one that lasts, and the fork's writes are nowhere else. A shorter default would trade a late block for a lost one at each short break. A builder that must go on takes a replayable fork, or lowers the setting.
