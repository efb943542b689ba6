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

## Measured

All on virtual machines with 8 cores and 32 GB, whose traffic goes through tunnels that use their own cores. About a fifth of the time was stolen, and up to half on a busy
generator. Three sets of machines were tried, and on each the slot's messages alone, with no database (the *floor*), took over 5 s. The floor moved by a factor
of two within an hour, so **no ratio to it below is better than about 30%.** Every run is one run of 2 to 8 slots, one after another. None gave a wrong answer.

### One copy on 8 servers, 200 million leaves

| Run | Slot p50 / worst, s | Build / validate | CPU a slot, s | Floor, s |
|---|---|---|---|---|
| First set: one round, with validators on every server (`834c9e5`) | 10.4 / 12.0 | 4.2 / 5.9 | 220 | 7.8 |
| The same, one builder and one validator | 7.1 | 3.3 / 3.7 | | 6.4 |
| Second set: validators gathered, and blocks published with their leaves (`a39903b`) | 8.1 / 9.7 | 3.9 / 4.3 | 177 | 6.7 |
| The same with 1 message in flight to a holder, not 2 | 8.8 / 17.6 | 4.6 / 4.2 | 189 | |
| With 6 | 8.1 / 10.2 | 3.5 / 4.6 | 192 | |
| With 64 | 8.2 / 9.4 | 3.4 / 4.8 | 208 | |
| 0.1.0 with `--whole-keys`, as the machines slowed | 13.1 / 14.4 | 7.1 / 6.6 | 189 | 9.8 |
| 0.1.0 with `--all-keys`: 6 holders, and only 2 servers for the clients, which were full | 21.6 / 27.4 | | 153 | |
| One round again, with cold caches, as they slowed further | 15.7 / 18.6 | 6.2 / 9.5 | 271 | 13.1 |

So one round ran at 1.2 times the floor twice, and 0.1.0 at 1.35 once. That is inside the floor's own drift: **the timings do not prove a gain.** The count does:
299 rounds for 299 requests, where there were two for each.

The number of messages in flight only moves time between waiting to leave and being in flight. Two costs the least CPU. The nearest copy and hedging were [measured later](slow-holders.md).

### Three copies on 48 servers, 2 billion leaves

The last runs with a window of 128 blocks, at `93a26e6` and just after:

| Workload | Pace | Slots | Slot p50 / worst, s | Build / validate p50, s | Server CPU, s a slot | Missed slots | Target |
|---|---|---|---|---|---|---|---|
| Default | Flat | 6 | 8.8 / 9.0 | 3.5 / 5.0 | 436 | 6 | None missed on the clock: **missed** |
| `builders=1 validators=1 hold_share=0` | Flat | 4 | 7.1 / 7.4 | 4.0 / 3.1 | 171 | 4 | |
| `key_skew=1 key_shape=clustered txs_per_write=[27,64,200] batch_jitter=0.3` | Flat | 3 | 9.0 / 9.4 | 3.6 / 5.8 | 341 | 2 | 1.25 times the default: met |
| `execution=transfers key_skew=1` | Flat | 5 | 4.3 / 5.8 | 1.4 / 2.9 | 382 | 0 | 2 s: **missed** |
| The same | 6 s clock | 10 | 4.5 / 16.5 | 1.3 / 2.9 | 383 | 0, with 2.3% of validators late | |

In the default run each request waited for the holders once. Its chains went as follows, in ms:

| | Client's network | Waiting for a core | Waiting to leave for a holder | In flight to holders | At the holder | Look-ups | Hashing | All |
|---|---|---|---|---|---|---|---|---|
| The proposer | 863 | 125 | 0 | 1,397 | 242 | 410 | 401 | 3,546 |
| The slowest validators | 1,462 | 301 | 1,047 | 1,516 | 483 | 207 | 61 | 5,127 |

A commit took 166 ms at p50. A leaf takes 109 bytes in each copy, and the largest server needed 3.3 GB besides its page cache.

**Under faults,** on a 14 s clock: a holder was killed, another frozen for 10 s, the first restarted on an empty disk, and its whole copy cut off for 25 s. All 16 slots committed in time
with no validator late. No fork was lost, and 59 were rebuilt elsewhere. Six slots count as unfinished, since the empty holder could not fork their blocks while it copied the
window. That took 3 min, with the cut, and each of its four parts of 3.2 GB then took about 50 s.

These came before them, at `c68452b`.

| Run | Slot p50 / worst, s | Build / validate | CPU a slot, s |
|---|---|---|---|
| Default, with the generator on 4 machines | 11.7 / 13.6 | 4.1 / 7.8 | 502 |
| The same on 16 | 10.7 / 12.4 | 4.0 / 6.5 | 499 |
| Twenty minutes and 40 commits later (`93a26e6`) | 8.8 / 9.0 | 3.5 / 5.0 | 436 |

The floor was measured four times. Its builders' chains took 3.7 to 8.4 s. Its validators' median chain took 3.3 to 5.8 s, and their slowest 5 to 18 s. Its best was 9 s in all,
and after that it was often slower than the database. So on these machines the goal of 6 s was out of reach of any design that keeps 296 requests in a row.

With 4 generator machines the slowest validators spent 4.9 s on the client's network, and the mean one 2.1 s. The generator's machine was the queue, with 30 to 50% stolen.

**What it would take.** A lone builder and validator need 7.1 s, of which 4.7 s is in flight. That leaves fewer requests (which [the executor's view](executor-view.md) gives),
or a shorter round trip. More servers cannot help.

### Long lists, which the default workload never sends

`transfers` makes three requests a chain, yet its first run on 48 servers took 5.5 s, with validators queued for the holders for 3 s of it. They made 47 rounds each, where we expected none.

| Change | Slot p50 / worst, s | Rounds a validator | Its wait to leave, s | CPU a slot, s |
|---|---|---|---|---|
| None (`c68452b`) | 5.5 / 6.4 | 47 | 2.2 | 456 |
| A fork waits for another's look-up of a key list in proportion to its keys, not for 0.5 s; and a list's steps are large rounds, 8 in flight (`93a26e6`) | 4.7 / 5.0 | 30 | 1.4 | 384 |
| The same on the 6 s clock, just after a restart and beside a holder's rebuild | 11.5 / 32.9 | 58 | 3.3 | 969 |
| A request's writes to a tree are judged by the first of them | 4.3 / 5.8 | 27 | 1.3 | 382 |
| The same on the 6 s clock | 4.5 / 16.5 | 26 | 1.5 | 383 |

**Two diagnoses, two real faults, and neither was the main cause.** Each has a test that fails without its fix. But the default workload gained as much over the same
minutes, so neither gain shows in the slot.

1. We read "many rounds" as 400 validators that each looked up the key list, once the first look-up had taken over 0.5 s. With slow holders eight forks did make 392 rounds
   for a list of 47. Small steps also queued among other forks' requests.
2. Whether a write's keys are worth fetching was judged from the fork's position at the start of the request. Every write but the first then failed to match the trail's next
   step, and looked new. The default workload sends one write a request, and so hid it.

Validators still made 27 rounds, and the third row shows what such load does on a clock. The cause was that [they arrived before the block](validators-before-the-block.md), and
the overload [fed itself](slow-holders.md).
