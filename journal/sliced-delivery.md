# Delivering a publication to 48 servers

## Problem

With one builder and one validator, 48 servers used 171 s of CPU a slot, where the target for the whole load is 165. Every server proved and ran every block, though 42 of them had no validator.
And the bytes went down a tree with four children to a server, each of which waited for the whole before it passed any on. At 200 MB/s that is 0.35 s for each of three levels.

## What a server without validators gets

| Option | Bytes | Hashes | Verdict |
|---|---|---|---|
| The steps and a multiproof | 17 MB | 700,000 | What every server did. Still so where there are validators |
| The same, without checking the multiproof | 17 MB | 350,000 | On paper. The log's digest would make it safe, but it saves only half |
| Pull the layer after the commit | 30 MB | None | On paper. The transfer would be on the slot's clock |
| **The origin's proved layer, before the commit** | 30 MB | None | Kept. The commit takes it only if it has the logged digest |

On 4-core machines a server that ran the block spent 0.9 to 1.6 s a slot on its bulk threads, and one that fetched the layer 0.03 to 0.13 s. That leaves out the transfer, on other threads, which is
nearly twice as large.

No setting says which servers have validators. A server runs the next four publications after a fork on it has [matched an announcement](validators-before-the-block.md), and starts on the present one at that match. So the first
slot on a new server is late by a transfer, and stages the layer twice. A block on a proposal is always run, since it will be forked before it commits.

## How the bytes travel

| Option | The busiest server sends | Hops |
|---|---|---|
| All from the origin | 47 copies | 1 |
| A tree with four children | 4 copies | 3, each of the whole |
| A chain, in pieces | 1 copy | 47, and any slow server delays the rest |
| **Slices of 512 KiB, each through another relay** | About 1 copy | 2 |

Only the tree and the slices were built, and they were not timed side by side. A receiver first asks the origin for the length, which also waits until the content exists. So the time that a relay
is given, 750 ms, does not include the origin's proof. After that it asks a second relay, and only then the origin: if 47 receivers turned to the origin whenever the network was slow, they would make it slower.
The origin leaves out relays whose reports are late. Up to 4 MB in all is sent directly.

**This is probably what now ends a `transfers` slot.** On 48 servers the slowest validators took 0.5 s, and the slot ended 1.25 s after the proposal. It also waits until every server can fork the block, and for most of them that is the origin's proof, two hops
of 30 MB and the staging, one after another. Those were not timed apart. Sending each tree's part as soon as it is proved is the next thing to try.

**Slow links may now hurt more.** Under the fault harness's slow links, with a log that keeps under two blocks, servers copied 20 and 24 MB of state in two runs at `74f6ff8`, against 0 and 3 MB at `4e6e3b3`. In a third run, of all faults, two followers
copied the state 10 s after such a fault had ended, which the checker calls a needless error. No answer was wrong. The machine was starved, with rounds of up to a second, and many other changes lie between the two commits, so the
cause is not known. A layer that comes through slow relays holds up its commit for as long as 1.5 s, which is the first thing to look at.

## The rest of the 171 s

An idle server with 15 peers spent 6% of a core on its peers' threads, and its tunnel 5% more. Each pair of holders traded reports ten times a second, since each side asked. With 47 peers that is about 55 s a slot by
arithmetic, a third of the whole. A holder now sends its report when that has changed, which is two or three times a block, and otherwise one of the pair asks once a second. A silent holder is therefore ranked last after 2 s and not 1.

The thread that moves parts probed three paths for each of 64 parts, ten times a second, at 1% of a core. It now lists one directory.

Idle for 10 s, 24 servers on one busy machine used 14.1 s on their peers' threads before and 7.0 s after, and 1.7 s against 0.9 s on that thread (`4e6e3b3` and `74f6ff8`, one run each). That is less of a gain than
the count of messages promised, and a profile of the rest is flat, with the waking of threads on top. On the same 24, `transfers` with one builder and 60 validators took 51 s of CPU a slot before and 29 s after, other changes included.

## One way to fetch a layer

The commit's pull had its own request, because the store's was a blocking fetch in chunks. The store's request now takes a range of bytes, and the replica can hold any request of the store until it has a block. The commit asks for all of it over a streaming call, and a repair
for a megabyte at a time, since a backup's connection carries only small messages.
