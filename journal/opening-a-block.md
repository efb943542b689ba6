# Opening a block in its own order, and letting its checkers send it

## Problem

[At the full peak](where-the-time-goes-2.md), in ms from the announcement, on the median server:

| | Default | 8,000 transfers | 1,000 transfers |
|---|---|---|---|
| The origin has read its groups | 80 | 113 | 11 |
| A server with validators has the steps | 118 | 111 | 62 |
| It has the siblings, or the old leaves | 397 | 274 | 79 |
| The block is open there | 426 | 343 | 97 |
| A server without validators has the layer; has staged it | 271; 325 | 371; 430 | 101; 108 |

Three things were in series. Nothing left the origin until it had read all its groups. The layer's 27 MB then shared its link and its four cores with all that validators waited for. And a validator's first request waited for the siblings of its last.
[A flipped bit](bugs/flipped-bit-reaches-other-servers.md) also had to be caught, which takes a second hashing of the new nodes.

The roofline for transfers is two round trips, 7 MB of changes and steps through the origin's link (45 ms), a sixtieth of two hashings (10 ms) and 25 ms to run the steps: about 90 ms to open. The layer needs 170 ms of each receiver's link. The default needs three round trips and 400 paths: about 25 ms.

## The checkers make the layer

A checker that hashes its share to the new root has that part of the layer in hand. So it is that part's relay, and the origin sends it only the changed leaves and the new hashes at the share's two borders.

| | Before | Now |
|---|---|---|
| Through the origin's link, for 8,000 transfers (computed) | 33 MB | 7 MB |
| The origin's work before the shares leave | Reading 27,000 groups | Sorting the changes |
| Round trips to the old leaves, and to the layer | 5 | 2: the claim, the holders, and a request that is already waiting |
| Who says that the block holds | The origin, once all have answered | Each share's checker, with its leaves |
| Hashes in a check, over all servers | The old paths | Those and the new ones |

There are as many shares as relays, down to 48 old leaves each. With 256, a block of 1,000 transfers would have had 16 checkers send 9 MB each.

What validators need goes first. The origin reads its groups and makes its own layer only after the shares and the copy of its trails. A server asks for the layer once it has the steps, and the old leaves if it has validators. Each part goes to the file as it comes, and a tree is indexed once it is whole.

A slice is asked of a second source once half of the others have come and it is behind by half of their time, from 20 to 150 ms. It was always 150. A server also leaves out of its own publications the relays that it had to do that for in 3 of the last 32, up to one in eight. At the peak one such server was last in 11 of 20 slots.

## The opening

A server that hashes is sent *stages* in the block's order: 384 old leaves, and then three times as many each time. A validator takes 10 leaves a millisecond, and four cores prove 40 to 90, so a factor of up to 4 stays ahead. Each stage but the last has its own steps, since the whole list took 118 ms. A fork waits only while the open stage is shorter than its request.

| Option | Verdict |
|---|---|
| One published segment that grows | On paper. Digests, vouched roots and joining all rest on its never growing |
| **A segment for each stage** | Kept. Forks already move between published segments, with their hashed points. The copies add up to 0.6 of the block |
| Each server looks the first fifth up itself | On paper. 110,000 more queries to the holders, in one burst, and it still waits for the steps |
| Each server hashes the slices to the old root | On paper. 600,000 hashes on each of 27 servers, beside their validators |
| **The origin hashes them, in order** | Kept. That is 600,000 once, and only if a server asks. Blocks that are built ahead wait for all of it, and would gain from dealing it to the relays |
| The origin proves ahead of `publish`, on idle cores | Not built. It saves the first stage's 10 ms, costs each of 30 builders 60 ms of CPU, and builders already wait 179 ms for a core |
| Fewer bytes for servers without validators | Not built. They need the steps for the log, and each byte of the layer that is left out [costs a hash or a read](hashing-a-block-once.md#what-can-be-left-out-of-a-layer) |

## A frozen builder's server

Once the claims, the steps and the frame have left, nobody needs the origin for the layer. A witness now stops waiting for the steps when the origin falls silent, as forks and commits do.

The 2.3 to 3 s were the client's. A frozen server's kernel takes an upload, which therefore looked like a slow link for 2 s. The Rust client, and so Python's, now dials the server again after a quarter of `liveness_ms`, and passes it over if that is not greeted either. Nothing is given up sooner. It costs a slow link a handshake for each long silence. [The TypeScript client does the same](sick-links.md#typescripts-uploads).

## Measured

**[At the full peak](where-the-time-goes-3.md#the-regression) this collapsed,** until shares got a longer stall and stolen servers stopped relaying. No gain in a slot's time has been shown, and staging by parts, the order on the links and leaving out late relays have no figure of their own.

Six fork servers, three holders and the generator shared **four cores** with IFMA, on a machine with a load of 60 to 110. There was one builder, and no answer was wrong. Before is `f2ffe7c2` with LTO, and after has none, so times are rough and only bytes are steady.

| Before; after | Servers' CPU, s | Sent, MB | Validators can start, ms | The quorum, ms |
|---|---|---|---|---|
| The default, 3,000 transactions: one run; two | 6.2; **8.1, 8.0** | 37; **51, 48** | 771; 596, 438 | 1,792; **2,420, 2,287** |
| 4,000 transfers: two runs; one, while builds took twice as long | 2.4, 2.1; **4.7** | 52, 45; 53 | 442, 516; **938** | 487, 581; **923** |
| 1,000 transfers: one run each | 1.4; 1.5 | 23; 22 | 282; 277 | 316; 285 |

Two more runs of 4,000 transfers on the new build did not end within their script's time limit, and nor did a third. [A tester](testing-the-opening.md) found no hang, and that the audit alone takes about as long.

The stages alone, switched slot by slot at 4,000 transactions: validators could start after a median of **534 ms (183 to 1,634) against 1,234 (449 to 2,235),** in 9 and 8 slots with the warm-ups. The whole block was open later, at 1,596.

**Where all servers share their cores, this loses.** The second hashing is the price of catching flips, and a block that is opened has its old paths hashed once more. If every server hashes a block anyway, its shares are wasted, and the origin could tell that from the last block. That was not built, since [the larger loss was in the stages](points-of-the-stages.md).

**Wrong guess:** that a stall of at most 150 ms marks a slow checker. Busy checkers are all that late, and the origin is then asked to repeat their work. The bound stands, and should grow with the time that the other slices took.

A frozen builder's server cost 0.6, 0.7 and 2.4 s, and three times nothing, in six freezes of real processes with the old client. The 2.4 was in a build, on the leader. **The new client was tested only behind a proxy,** so 1.5 s is not yet shown on real processes.

## What stands between this and the roofline

- Every server still takes the whole layer, and the slot waits for the slowest.
- Slices travel over HTTP/2 on the replica's threads, which took a fifth of the servers' CPU with transfers.
- The commit waits for the origin's own layer, only for its digest and as a second check.
- The frame needs the origin's reading, since a group that is written back as it was is left out. Parts that come before it wait.

## Tests

`failover::an_upload_keeps_no_fork_on_a_server_that_greets_no_new_connection` in the server, `faults::extents::{flips, checkers, waiting}` in the store, and `proof::tests` in `forks`.
