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

## What is left of 28 ms

In the run of 200 slots a commit took 28 ms at p50, against the target of 20. A `finalize`, whose entry is a few bytes, took 17 in the same run. So the log itself is most of the target:
unless the fork's server leads, a commit is six one-way trips, or 9 ms, and a sync.

The stages were marked again, on three voters on loopback. The machine was full, so these are the least times of nine commits, which is about their CPU:

| | ms |
|---|---|
| From the request to its offer to the leader | 0.3 |
| Until a voter has put the steps back and starts to write, for each hop | 0.5 to 0.7 |
| Encoding the entry, and writing it to the page cache | 0.8 |
| Deciding, renaming the layer, swapping the index | 0.5 |
| The table of newest writers | 0.6 |
| Making the block visible, and the verdict | 0.2 |

That is under 4 ms in all, of which about 1 is copies of the steps that could be avoided. It was left, as no run here could have shown it. The larger part is the sync:

| `fdatasync` on ext4 without a journal, median of 25 in three runs | ms |
|---|---|
| Appending 200 bytes | 2.1; 1.2; 1.0 |
| Appending 1.5 MB | 5.7; 4.8; 5.2 |
| Writing 1.5 MB over zeros that were synced before | 5.6; 6.0; 4.0 |

So filling the log's files in advance gains nothing on such a disk. Only syncing the steps when they are published would save those 4 ms, and that changes what a log stores. **The target stays missed.**

## Rewinds

A rewind takes about 1.5 ms more on loopback than in 0.1.0: 4.3 against 3.0 ms on three voters. The 9 ms that one run once showed did not come back, and a quiet machine gave 3.4 to 4.7. The log's part is the same. The server now first confirms with the leader that it is current, so that one which is cut off
can send the caller on before anything is submitted ([placement.md](placement.md#a-server-that-lags)). Skipping that when the leader was heard a moment ago would speed up rewinds in a row, which only a benchmark makes.
Running it beside the submission would turn a clean refusal into an unknown outcome. So it stays.
