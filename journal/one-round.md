# Every key to every holder

## Problem

A key's index entry and its leaf were on different servers, since keys were dealt by range and leaves by position. So a builder's request
waited for holders twice: 4.5 of its 8.4 ms, where the same messages with no database took 4.0 in all. [A copy of all keys](all-keys.md)
removed one wait at the price of 30 more servers with 20 GB of keys each, and gained 0.4 s of 8.

The table of key ranges was also a source of wrong answers. With its file missing or stale, a holder called 350 of 400 spent nullifiers absent, and
`verify` passed. And an index could not be rebuilt from one server's leaves, so repairing it meant deleting the part and fetching it again.

## Options

The first three were weighed on a prototype and on our own index at 800 million keys, before any of this was built. Figures are for 12 holders.

| Design | Why not |
|---|---|
| A compact map from keys to holders on every server | 2.1 bytes a key, and 17 with chosen keys. It cannot cover the notes safely, and it saves 2% of the messages |
| Forwarding from the index's holder to the leaf's | Three hops, and its messages hardly batch |
| A plain broadcast, each holder with an index of its own leaves | Every holder must read its nearest leaf to learn that it is not the low leaf: 12 reads a key |
| **A broadcast, with two bytes of reach in each entry** | Kept. One read for an absent key and two for a present one |

## What building it changed

**A holder need not read through its layers.** The plan was that a holder, which now meets records by key and so meets torn ones, would read them
through its own layers up to its fold. It is simpler for it to return the candidate's index with whatever bytes are there. If a fold is rewriting that group,
the asker has the group in a layer and never looks at those bytes. The holder reads the leaf only to drop a candidate that is surely wrong,
and to say that one is a proof, which lets the asker stop waiting.

**The round knows nothing of views.** A proof as of the holder's fold means that the view's low leaf is either that leaf or a key of the asker's window.
So the round ends there, and the ordinary look-up, which tries the base and then the window, does the rest. Old blocks, dropped blocks and holders at
different folds needed no code.

**Where fetched records live.** They used to travel in two task-locals, and the paths of writes in a cache of 96 MB that four builders on one server overflowed.

| Option | Verdict |
|---|---|
| Pass a context through every read | It would touch every signature from the fork down to the base, for the sake of one kind of base |
| A cache with eviction | One client could flush another's paths, and a hit would tell a reader that a builder had fetched the same leaf |
| **One table, whose entries count the handles that keep them** | Kept. A request holds its own, a trail those of its low leaves, and that memory is charged to the trail. A request asks the holders whether its records are there or not |

**No reach with one part.** The entry below a key is then always the low leaf's. So a whole base stores none, and does not add its changed low leaves again.

**An index is rebuilt, never copied or patched.** When a part arrives, the index is built again from all the parts' leaves. Merging the new part in would save
a minute at 130 million leaves, once in a holder's life, for a second way to write an index. When a part leaves, merges drop its entries as they meet them.

**No timer in the batching.** The old ration held a query for about half a round trip, on a timer with a grain of 1 ms. Now a message leaves when an earlier one's reply comes.

## Wrong guesses

- A read that ran out of time reported the failure of its last round. That round had often only just been sent, so a server that the holders had passed over said
  `unavailable` in place of `block_pruned`. A fault test caught it.
- That the machines would be as they were the day before. A bare round trip took 3 ms and not 1.6, and a hash 1,500 to 1,900 ns and not 700.
