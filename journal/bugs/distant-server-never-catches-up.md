# A distant server never catches up with a fast chain

**Found by** an independent model tester: a follower 80 ms from five voters came back 400 small blocks behind, with five new ones a second.

**How it showed.** It applied under three blocks a second, and fell ever further behind. A voter did the same.

**Cause.** Applying a block had the network in series. The server asked for a layer only once it had applied the block before, and for a pruned one it asked four or five peers in turn before it hashed the steps.
So the pruned blocks were only the worst case. With every layer at hand, one round trip a block still caps a server that is 200 ms away at five blocks a second. And a layer of 1,000 transfers takes
over 2 MB, so five a second need about 100 Mbit/s, where their entries need 8.

| Option | Covers | Why not |
|---|---|---|
| Hash as soon as one peer says "pruned" | The report | One round trip a block is left. On a spread base a peer with a pin may be the only source |
| Remember the oldest block that the peers have | The report | The same, and it is a guess about the peers |
| Always hash small blocks | Distance | A spread base cannot hash an old block, and a threshold suits only one link and one CPU |
| **Pull the next layers while this one is applied** | Distance, pruned or not, on any base | Kept |
| **Give a late pull up, and hash** | A narrow link | Kept, for a server that is behind and has a whole base |

**Fix** (`replica/src/pulls.rs`). When a block needs a pull, those of the next 16 begin too, within 1 MiB of entries. Their numbers are a guess, and a wrong one wastes a request. A server that is behind gives a pull
half a second from its start, and a second more for each MiB of the entry. Once it has hashed a block, the next layer has had the time of one hashing to arrive, so it is taken only if it is there. That picks the quicker way
with no estimate of either.

The first version pulled 32 at once. A reply counts as stalled if it takes a second over a piece of 256 KiB, and parallel replies share the link, so that needed 64 Mbit/s. The test of the narrow link showed the rule, by throttling
the feed itself below it.

**Cost.** Up to about 40 MB for the layers that wait. A block of the default workload is over the bound, so nothing changes for it.

**Tests.** `replica::distance`. In the tester's script the follower is now ready after 4 s, on a debug build. Before, it was still behind after 45 s.
