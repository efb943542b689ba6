# What a server holds that will last

**The problem.** An operator destroys a disk on another server's word: `/ready`, a drain or a removal. Testers showed eight ways in which that word was wrong. Each caller had its own idea of "has": readiness went by the config, the inventory by "pruning has not failed", and a holder by what its process remembered.

## The rule

| Question | Answered by | Asked by |
|---|---|---|
| Does this disk hang? | `Disk::hang`. Every change of a disk passes one function, which now times it | Every role's readiness, a holder's heartbeat, and the two below |
| Can this store be counted on at all? | `Store::doubt`: not while its disk hangs, or before its history has been read | Readiness, and the next |
| Which old blocks will outlast another server? | `Store::lasting`: the sound ones, up to a tip that it syncs before it answers | Drains and removals |
| Has it all that the log says it keeps? | `Replica::lack` for a fork server, and `Dues::lack` for a holder | `/ready`, `status`, the metric, gRPC's health, and a backup's choice of donor |

`admin lost` asks nothing, since [it deletes nothing](bugs/voter-without-layers-is-ready.md).

## Options

| Question | Chosen | Not chosen |
|---|---|---|
| Where to time writes | In `Disk`, for each call, and for each handle with its clones | A timer for each job had missed the history's appends and all of a holder's. One list for the process would make every server of an in-process test hang with one |
| What a hang ends | Readiness. A fork server still takes forks if no entry waits for the write | To stop serving would move clients for a slow fold |
| How to count only what is synced | Note the tip, sync, and answer up to that tip. A hung archive does not answer | The span's last block, or the last periodic sync, trails the leader's window for as long as blocks come, so a removal under load might never pass |
| How "not read yet" travels | As a request of its own | An inventory with no sound blocks would excuse a new or damaged twin from waiting for it |
| Known damage over a restart | Every start reads everything | The file `suspects` carried only what had been met. It is no longer written or read |
| When a reading is fresh enough for a command | One that is under way, or ended less than its own length ago | A new pass for each attempt never ends for a history that outlasts the command's ten minutes |
| How the map remembers whom a fetch replaces | It keeps that holder's holding, without a seat, until the extent has all its copies again | A new field would change the stored map and the log's entries |
| A voter that has lost its history | The archives' own rule, with nothing on its side: it is unready if another archive has old blocks | Always unready: an only archive that is emptied has nothing to wait for either |

## What has been read

At first one flag a server said so, and [what came to count after the pass](bugs/reading-skips-a-span-that-opens-later.md) went unread. Now each span, order and extent that was found on the disk is unread until this process has read it.

| Question | Chosen | Not chosen |
|---|---|---|
| What to read when more comes to count | Only that | A whole pass again would run at each block while a chain catches up with its history |
| A span that this process has just copied | It is read once more, as any span that opens | An exception would have to know which of its layers were there before |
| Blocks on the tapes that the chain has yet to compare | A doubt once the chain has made them all final. Until then the span is sound only up to its last compared block | A doubt at once would never end on an idle cluster that was restored to an earlier block |
| A reading that ends between an inventory and the check for doubts | `Store::sure_inventory` takes a second inventory, and repeats if less is sound | A check before and after misses a span that opens and is read in between |
| When an extent is read | Once each stripe has been seen sound. One that fails is read again after its repair | The list of suspects is bounded, and drops those of an extent that is set aside |

By reading, an archive whose history is ahead of a restored chain is unready for up to 100 ms each time that a block of that history becomes final again. That was not measured.

## Costs

An archive serves at once after a restart, and is ready when one thread has read its history. These are three restarts each, of the debug build, on three cores of a machine at a load of 75, with a first state of a million leaves a tree:

| History | Page cache | The reading, s | From start to ready, s |
|---|---|---|---|
| 120 MB, with 1,500 small blocks | Warm | 0.26 to 0.31 | 0.43 to 0.46 |
| | Dropped | 0.94 to 1.16 | 1.05 to 1.33 |
| 828 MB, with 150 large ones more | Warm | 1.38 to 2.14 | 1.49 to 2.30 |
| | Dropped | 2.33 to 2.79 | 2.48 to 2.95 |

So a restart was ready in about 0.15 s, and now takes a further 3 s a gigabyte, which would be 50 minutes a terabyte. A release build and a large history were not measured. A drain or a removal of an archive waits as long for its twins, and 5 s for one that is silent. A follower archive's drain now needs a leader, or `--force`.

Two requests between stores and one entry of the log are new, and a holder's briefing has changed. No stored bytes have.

### A holder's reading

A holder answers from 0.1 to 0.4 s after its start, and only its readiness waits. One that has just been seeded reads all, as at any start. It does not read what it has fetched, unless that fetch was interrupted.

At first the reading did not give way. This is one holder with 2.5 GB on one core of a machine at a load of 60 to 100, while one client asks for 100 random keys at a time. The last column is the mean time of such a request during the reading, over that in the 3 s after it.

| Reading | Page cache | Ready when idle, s | Ready under reads, s | Reads meanwhile |
|---|---|---|---|---|
| At full speed, optimised build | Warm | 3.5 | 2.5 to 4.9 | 1.27, 1.81, 2.00, 1.44, 1.88, 0.99 |
| | Dropped | 7.1 | 8.3 | 1.40 |
| An eighth of the time while it answers, debug build | Warm | 3.3 | 24 to 26 | 1.08, 0.88, 0.77 |
| | Dropped | | 52 | 1.35 |

The ratios are noisy, and the one cold pair shows no gain. No slot was timed. The eighth stands, since a round waits for its slowest holder. The scrub's own rate under load, 2 MB a second, was not tried: it would keep this holder unready for 20 minutes. The reading still takes all of a holder's data through the page cache, which was not measured with more data than memory. No test guards the pace.

## Before and after

The first commit of this rule added 483 lines to the crates' sources and deleted 294. The fixes of [layers](bugs/voter-without-layers-is-ready.md), [restored holders](bugs/restored-removal-ends-before-copies.md), [promotions](bugs/refused-promotion-strands-archive.md), [full histories](bugs/full-archive-stops-serving.md) and what an attack then found added 299 and deleted 148. So the code has grown, mostly by checks that did not exist: the readings, timed writes, and an archive's drain.

| Before: ten checks | After: six |
|---|---|
| The config's `archive`, in the readiness loop and again in its first finding; the comparison of histories; the other role's status | `Replica::lack`, which goes by the log |
| A holder's `Standing`; a holder's hung reads | `Dues::lack`, with no state of its own; `Disk::hang` |
| The file of suspects; the removal's own choice of inventories | `Store::doubt`; `Store::lasting` |
| A restored holder's check of room; a dismissal's check of histories | A refusal while the copies are being made |

It is not quite one function. An archive's blocks are judged by its store and a holder's extents by the map, and a holder's drain still counts copies by `Situation::lasting`, which now sees a hung write.

## What stands

- An archive's drain passes if no twin answers. It [now compares witnesses too](bugs/drain-ignores-a-damaged-witness.md).
- A drain or a removal of a *holder* does not have its twins read. A removal ends only when a successor has fetched and proved each extent, but a drain counts copies whose damage the scrub has yet to meet.
- A rollout that goes by `/ready` alone is not guarded against a bit that flips on a *running* server after its reading. An archive's drain before each step guards its blocks.
- A reading checks checksums. Content that is wrong under a sound checksum is left to `verify`.
- An emptied archive whose only donor has a damaged block is never ready.
