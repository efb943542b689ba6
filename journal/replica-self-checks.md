# What a replica checks about itself

All of these options were reasoned. The kept ones were built, and have tests on running replicas.

## Diverged chains

After a lost block, two groups of servers served different blocks under one number and all stayed ready. Raft takes every applied entry to match.

| Option | Verdict |
|---|---|
| A running digest of log entries, in the stamp | Servers that upgrade at different positions have no common start, and it would miss a fault in applying |
| Put the leader's digest in each entry | The leader is as likely to be the wrong one, and an idle cluster never compares |
| **A digest of the headers, recomputed from the `chain` file, compared once a second** | Kept. It costs one small hash a block. The chain's index is built again once, to get it |

Only a majority can say who is wrong. In a tie both sides stop, since one of them is answering wrongly, but neither is marked for good. A diverged
server is never emptied automatically: it may hold the only copy of an acknowledged block.

## Damage in records that nobody reads

One flipped bit in an old entry of each voter made all three discard their logs at the next restart. Damage in `chain` was found, but the only cure
was a state copy, and no voter copies from a damaged one.

| File | Option | Verdict |
|---|---|---|
| Log | Discard it when the scrub finds damage, as a start does | Three scrubs that find damage together would cause the very outage |
| | Fetch the entries from a peer | Segments also hold votes and truncations, which differ by server |
| | **Purge past the segment** | Kept. The store has those entries, and the vote is written again before any deletion. A follower that is far behind may have to copy the state |
| `chain` | **Write a peer's records in place** | Kept. One entry makes one record, so offsets agree on all servers. The sound record before the damage must equal the peer's, and so must the one after |

Offsets can differ if a voter's removal was applied by version 0.1.0 on one server and by a later one on another, since only the later stamp notes
the address. The repair is then refused, and the state is copied as before.

## Full disks

With every voter's disk full, no vote could be saved, so the tip was unavailable, and the command that frees space could not be logged.

| Option | Verdict |
|---|---|
| Refuse commits below some free space | Not enough alone: another program can take the rest |
| Purge the log for room | A purge starts with a write, and a young cluster has little log |
| A reserve in a named file | Backups, `tar` and `du` would all meet it |
| **A reserve in a file without a name, and early refusals** | Kept. It is four average layers, so a small cluster on a small volume is not refused |

Three voters on one 200 MB tmpfs, which another program then filled, still gave the tip, handed over, and took `admin history 2`, which freed 14 MB.

## A leader that cannot be called

Its heartbeats kept it in office, while no other server could commit or read the tip. Having voters refuse its heartbeats would let one bad link
depose a sound leader. Instead each voter's probe answer lists whom it fails to call, and the leader hands over when that leaves it no majority.
