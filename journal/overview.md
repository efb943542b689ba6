# How does an operator see a thousand servers?

**The problem.** `status` dialled every server, and each status page had a client of its own that did the same for 32. A holder takes no calls from clients, and only the leader
knows whether an extent is short.

| Option | For | Against |
|---|---|---|
| Ask every server | Fresh, and needs no leader | A thousand TLS handshakes, and holders would have to admit clients |
| Every status rides on a heartbeat | One look-up | A row is a second old, and a dead server looks ready for 5 s. "Restart it, and wait until it is ready" would pass at once, and the next voter would be stopped |
| **The leader asks the few fork servers on the spot, and has the holders from their heartbeats** | Fresh where scripts wait. The page and the command share it | Holders' rows are as stale as above, so [a drain asks them itself](leaving.md) |

If there is no leader, or it misses a fork server, the client still asks each fork server. That is when an operator most needs their own reasons. Readers share one overview, and a
server makes at most twenty a second, since any reader may ask for it.

Five voters and 100,000 leaves, with the tests' build, on a machine that was busy with other work:

| Holders | Cores given | `cluster up` | `status --json` | Idle CPU of all holders | Of the leader |
|---|---|---|---|---|---|
| 200 | 4 | 11 s | 0.12, 0.13 and 0.15 s | 0.42 cores | 0.12 |
| 1,000 | 6 | 38 s | 0.24, 0.25, 0.36, 0.41 and 0.50 s, for 0.9 MB | 2.2 cores | 0.22 |

An idle holder sends 490 bytes a second at either size, and takes 21 MB. Only 90 holders had extents, so a large map is not measured.

## The figures that were easy to get wrong

- **`bytes_received`** counted only a server's own port. A holder pulls its slices, so it would have shown almost nothing. It counts the connections that it dials too.
- **One copy's size** is not the holders' disks divided by `copies`, while one is dead or an extent moves. The heartbeat has each extent's size, and the leader takes it once. That gave 66.7 MB
  where a third of the directories was 66.2 MB.
- **The leaves in that copy** are those at the floor. A fork server's own fold can be a batch ahead.

## What is still sent while idle

| Between | Message | Fate |
|---|---|---|
| Any server and each peer that it had ever asked | A keep-alive each second, for ever | Ends after a minute with no request. We first looked only for timers that send requests, and missed this one, which grows towards fork servers times holders |
| A status page and 32 servers | `Status`, twice a second while it is open | Gone |
| A fork server and the holders of one copy | A ping each second | Stays. It keeps those connections warm, and shows a server that it is cut off |
| The leader and each silent holder or follower | A hail every 8 s | Stays. Its voters may all have been replaced, so no heartbeat can carry it |
| Voters, and a follower and its relay | Surveys, comparisons of chains, load reports | Stay |
| The two ends of an HTTP/2 connection | A ping a minute | Stays |
