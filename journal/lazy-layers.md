# Serving before the window has arrived

**Deleted in `cfb11bc`,** when [one round to every holder](one-round.md) replaced the followers that needed it. Its parent has the code.

## Problem

A follower of a spread base holds no part, so the window is nearly all that it copies: 256 layers of up to 31 MB. It fetched them
all, and hashed them all again, before it took a fork. The hashing was most of the time.

## What has to be local

The window's key index and the shortcuts are built from each layer's keys and positions, which with its head make 8% of the file.
Links are another matter: they differ between servers, and applying a block follows its parent's without waiting. But they follow
from the positions, so the copy works them out as a commit does. That leaves the groups and the nodes, which readers reach only
through `locate`.

## Options

Only the last was built. The others fell to arithmetic.

| Option | Verdict |
|---|---|
| Copy everything, and skip the hashing | Still 8 GB, or 40 s at 200 MB/s, and the copy of a voter should stay checked |
| Fetch 4 KiB pages into a sparse file, where a read waits for cold ones | At 2 billion leaves one block reads about 250,000 nodes that lie scattered over the window. That is up to 1 GB as pages and 9 MB as records. A page cannot be checked without the positions of all its records, so a bad one would be kept. It also needs a bitmap for each layer, and writes on the read path |
| **Fetch single records and keep none; fill whole layers in the background** | The reader knows each record's position, so it checks the reply and can turn to another peer. A layer is hollow or whole, and its file's name says which. Filling is the repair of a layer's body, which existed |

## Keeping the peers from pruning

Filling newest first, as first planned, races the peers, which fold the oldest layer at every block. No new pin was needed: folding
stops at a hollow layer, a server permits only what it has begun to fold, and every server keeps a layer until the holders have folded
it. Layers near their fold are filled first, so that this holds nobody up for long.

That leaves the seconds between the copy's end and the new store's first report. The donor covers them by keeping the lent layers
for two minutes. Keeping the loan itself open would have needed its name on disk, and would have held one of the donor's 16.

## Figures

One voter, one more holder and the new follower on one machine, with 20 million leaves and a window of 80 blocks of 8,000
transactions. The time runs from the start of the process until its `ready` metric is 1.

| The follower's cores | Before (`cf5c1bb`) | Hollow (`08469a3`), 2 or 3 runs | Until filled |
|---|---|---|---|
| 1 | 66.5 s | 3.5 to 5.0 s | 7.7 to 11.8 s |
| 2 | 33.6 s | 3.0 to 3.5 s | 7.3 to 8.8 s |
| Fetched by then | 1,790 MB | 145 MB | |

The price is paid in round trips. With filling switched off, a builder and 20 validators all on the follower:

| Slot | Whole | Hollow |
|---|---|---|
| On loopback | 2.7 to 3.5 s | 4.7 s at first, and 3.1 to 3.8 s from the third, as new blocks cover the old |
| Through a proxy that adds 1 ms to a round trip | 4.5 to 5.6 s | 7.6 to 8.1 s |

Each step of a request that meets a hollow layer waits by itself, since reading ahead foresees only the base. Teaching it about
layers would mean locating every read twice, to speed up about a minute of a server's life.

A whole layer pays one atomic load for each record. In `forkwood timings operations --leaves 2000000`, taking the best of five runs
of each build, the geometric mean over the library's operations was 1.00 times the parent commit's.

## What was given up

A filled layer is checked as a pulled one is, by its head and its checksums. The log has no digest of a layer to compare with, and
it is not hashed again unless `forkwood verify` is run. Voters and backups still copy and hash everything.
