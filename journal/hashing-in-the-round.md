# Hashing while the round is out

## The problem

On a spread state each of a builder's 296 requests is a round to the holders, and then work: the write, the hashing for its paths, and the reads. On separate machines that work took
0.9 s a block, and the server idled for as long while rounds were out. A trace put two thirds of the work in hashing. Yet a request has named its paths before its round leaves, and only
the hashes above its own write's low leaves depend on what comes back.

## What was chosen

`fork/meanwhile.rs` gives the wait to copies of the fork's cursors. They leave steps and hashed points on the trail, as any other fork would, and the request then runs as it always has.
It finds their work by content, so no answer can depend on them, and a refusal still comes from the write itself.

| Part | What it does | Extra CPU | For whom |
|---|---|---|---|
| Appends | Appends the write's notes, and hashes them if a path or a root follows | None, unless the write is refused | A fork that can publish, alone at the end of its trail, on a spread state |
| Earlier writes, in a tree that this request leaves alone | Hashes the point that the request will ask for | None | The same |
| Earlier writes, in an indexed tree that this request writes | Hashes the point before the write | The top nodes, twice | The same, from 32 changes on and while a core is idle |
| Finer pieces | Cuts what is left for idle cores from 14 old leaves on, not 24 | Waking cores, and a few empty lanes | The same forks, while cores are idle |

Readers, forks that share a trail, and every fork of a whole state do none of it.

| Question | Choice | The other way, and why not |
|---|---|---|
| How the write gets the appended notes | It follows them, and the cursor knows that they are its own scout's | The prototype followed them as a stranger's. That marks the segment as shared, so it keeps and charges every point, and none is updated in place. To swap the scout in for the cursor would save a comparison, but make answers depend on it |
| How a copy updates a point in place | The cursor lends it the point for the wait | With two holders every changed path is copied, which [once cost](builders.md#overlays-in-place) a seventh of the CPU |
| A tree that ends in the base's last stripe | Is not hashed early | The nodes beside its end come with the round, so the copy would make a second. Behind a window of blocks, only a tree with under 4,096 new leaves is there |
| A round that is back first | The request waits for the hashing | It needs those hashes next, and a point that is dropped halfway is lost |
| Requests that need several moments, or start with a revert | Nothing is done early | Moments are [hashed together](many-moments.md), and a revert drops the point |
| Memory | Appends are charged and budgeted as any write's. A refused write's notes count against the fork | Hashes need no charge of their own: a step is charged for them when it is taken, and the request has reserved their scratch |

**A wrong guess: that there was searching to move.** A write asks the base first, and the window only for the keys whose old low leaf has since been passed. Which keys those are is known
only from the round. Searching the window for all of them beforehand would add work to save a few in a hundred. So the only look-ups that moved are the appends.

## What each part gains

One builder, 24 million leaves on six holders, a window of 16 blocks, and a delay line of 2.3 ms a round trip on both of its hops. Its server had three cores, and was told that they were idle.
They were not: the machine's load was 130 on 32 cores, which makes the times half as long again as on a quiet one, and lets the rounds' noise drown the whole chain. **So trust the counts.**
The variants took turns block by block in one release build without LTO. Each figure is a request's mean, as the median of six blocks.

| Variant | Hashes in series | In the round | A block's, thousands | Hashing in series, µs | All after the round, µs (best to worst) |
|---|---|---|---|---|---|
| Before | 891 | 5 | 453 | 1,710 | 2,292 (2,179 to 2,638) |
| Appends alone | 821 | 71 | 453 | 1,839 | 2,452 (2,020 to 3,012) |
| Earlier writes alone | 553 | 414 | 473 | 1,167 | 1,755 (1,664 to 2,542) |
| Pieces of 8 leaves alone | 881 | 2 | 451 | 1,814 | 2,418 (1,911 to 2,749) |
| All, with pieces of 8 | 470 | 466 | 466 | 1,001 | 1,574 (1,405 to 1,767) |
| **All, with pieces of 14** | **470** | 468 | 469 | **979** | **1,536** (1,170 to 1,886) |

The rest of a block's hashes are [made while the client is away](builders.md#hashing-early-and-in-pieces). The 470 are the floor for a round that comes back whole: a test shows that they are just
those of the request's own low leaves. Earlier writes cost 4% more hashes, and their work ended after the round by 30 µs on average.

A second run, of eight half-size blocks each, took 1,863 µs after the round before, 1,424 without finer pieces, 1,422 with pieces of 8, and 1,300 with pieces of 14. So 14 was chosen, which nearly fills a
wide vector. **That gain is within the noise,** as finer pieces need cores that are really idle. On four quiet cores the prototype's gained 95 µs of 1,138 alone.

The first run's audit was cut short. The second had no wrong answer, and nor had one with ascending keys, skew, reverts, reorgs and a divergent validator, which was too noisy to time.

## What is left, and a design for it

| In series, µs a request | Here, loaded | The prototype, on quiet cores | Does the answer need it? |
|---|---|---|---|
| Sending the round | 293, for six holders | 241, for thirteen | Yes, but the first messages fly meanwhile |
| Filing the replies | 124 | 110, with listing the queries | Yes |
| The write | 340 | 231 | Its low leaves, yes. Its log, only for reads that it changes |
| Hashing its own low leaves | 979 | 644 | **Yes:** a path's siblings cover the whole tree |
| The reads | 172 | 93 | Yes |
| A block, s | 0.56 | 0.39 | |

**Answering before the write is finished can therefore gain little: part of one row, or about 0.04 s a block.** The hashing that no answer needs already runs after the answer. The first of what follows [has since been built](reply-by-reply.md), in another form.

1. **Work on each reply as it comes.** A round waits for its slowest holder, and the others are back well before. As each reply is filed, a copy checks its low leaves and hashes each changed leaf
   through the levels that it has to itself, which are most of its path. That hides the filing, the write's look-ups and most hashing behind the slowest holder. What stays is that holder's share and the top
   levels: by estimate 250 µs for those three rows, and 0.17 s a block in all.
   - A linked low leaf holds its new neighbour's key and index. In a set the index is the item's place in the write. In a map it depends on how many earlier items are new, so only updates, and items behind settled ones, can go early.
   - It is a guess, since the window or another item may come between. `EarlyLeaves` finds a node by its change's number, and would have to compare the leaf itself. A wrong guess then only wastes hashes.
   - `Holders::read` returns a round whole, and would have to yield its replies.
2. **Send from one buffer, off the request's thread,** so that the last holder is asked sooner.
3. **Only then answer early.** After the round, decide the write without changing anything: each key's low leaf, duplicates in the base, the trail and the write itself, room in the trees, and the budget.
   Charge its memory and keep its paths. If no read of the request hashes, or falls between a written key and its low leaf, answer from the old cursors and that list. Then append under the fork's
   own turn, so that the next request, a seal and a copy all wait for it. Requests that have a path, two in three, cannot use this.
