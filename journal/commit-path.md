# What a commit waits for

## Problem

After `publish`, a commit should be the log's round trip. On five separate 8-core servers it took 46 to 137 ms, against a target of 20, and on loopback 16 to 40. Nobody knew where the rest went.

## Finding it

A throwaway build logged the time at each stage on every server, and the logs were merged. The machines' clocks agree only within some milliseconds, so the table has the marks of the fork's own server.
Medians of 12 slots of the default workload, with 100 million leaves, in ms since that server got the commit. The two columns are from different sets of machines of one kind.

| Until | `4e6e3b3` | `79351e0` |
|---|---|---|
| The steps are encoded and submitted | 6.5 | 3.4 |
| The entry is back from the leader, or with it | 37 | 8.6 |
| It is synced here | 49 | 16 |
| It is known to be committed | 55 | 21 |
| The layer is renamed | 56 | 22 |
| Its keys are in the window's index | 68 | 23 |
| The reply leaves | 71 | 25 |
| As the client saw it | 74 | 27 |

**Wrong guess:** that a third of the validators, still at work, were keeping the commit's threads from a core. Lowering the priority of the threads that serve them took the median from 77 to 60 ms in one run,
which is within what runs differ by. Most of the time was 1.5 MB of steps going to the leader and then to four voters, which all had them already.

## Options for the steps

| Option | Verdict |
|---|---|
| The entry names the publication, and each voter syncs the steps when it fetches them | It would also save writing them in the commit, about 7 ms. But an entry would no longer stand alone: catching up, followers and every stored log would need a second store |
| Compress them | They are random |
| **Leave them out on the wire, and put them back before Raft sees the entry** | Kept. Logs are as they were. A receiver that lacks the publication says so, which costs it one more round trip |

The sender compares the steps with the publication's, byte for byte, and names the publication by its random id. A checksum as the name would let a committer make two lists collide.
The leader still reserves room for the whole entry, since it may have to send that on.

## The window's index

Adding a block's 40,000 keys copies a short run of every shelf, which took 8 to 12 ms. The index is immutable, so staging now makes the next version and the commit swaps it in, if the index is still the one that it
was made from. A fold in between makes it stale, and then the commit does the work as before. The table of newest writers takes the last 2 ms, and cannot be filled early: it is overwritten in place, with a block number that is still a guess.

Answering the client before the apply would hide those 4 ms too. The slot ends only when every server can fork the block, so it would gain nothing.

## The publication

The same marks showed that validators on other servers could follow the block only a third of the way through their work. In ms since `publish` reached its server:

| Until another server has | With the multiproof, 17 MB | Steps only, 1.5 MB |
|---|---|---|
| Fetched it | 410 | 48 |
| Proved the old root | 619 | Not needed |
| Opened the block to its forks | 755 | 314 |
| Staged the layer | 1,035 | 644 |

Staging takes 200 ms on these machines, mostly in the kernel, which has to find fresh pages for a 35 MB file. It matters only where the commit follows within 0.6 s, as with transfers.

## Rewinds

A rewind takes about 1.5 ms more on loopback than in 0.1.0: 4.3 against 3.0 ms on three voters. The 9 ms that one run once showed did not come back, and a quiet machine gave 3.4 to 4.7. The log's part is the same. The server now first confirms with the leader that it is current, so that one which is cut off
can send the caller on before anything is submitted ([placement.md](placement.md#a-server-that-lags)). Skipping that when the leader was heard a moment ago would speed up rewinds in a row, which only a benchmark makes.
Running it beside the submission would turn a clean refusal into an unknown outcome. So it stays.
