# Where the slot's time goes on separate machines

## Problem

On five 8-core virtual machines the first run missed 7 of 8 slots: p50 8.0 s, 139 s of server CPU. It began straight after 264
blocks had been committed to fill the window, and a slot that overran overlapped the next, so lateness fed on itself. Run one
slot after another, they took 5.0 to 6.4 s and 101 s of CPU, while the servers' cores were a third idle.

## Taking one builder apart

One builder on the otherwise idle cluster, commit `c2e999e`, 110 million leaves, two slots each:

| Its 296 requests | Build | A request |
|---|---|---|
| One transaction and no reads: the round trip alone | 0.75 s | 2.5 ms |
| 27 transactions and 10 reads, but no paths, so nothing is hashed until the end | 1.49 s | 5.0 ms |
| The default mix | 1.92 s | 6.5 ms |
| The default mix without waiting for answers (`pipeline=0`) | 1.37 s | 4.6 ms |

A slot is that chain twice: once for the proposer, and once for the first validator on each other server, which has nobody to
follow. So on these machines about 3.8 s is the floor, of which 1.5 s is round trips. With 1 builder in place of 30 the slot was
still 4.9 s, on 42 s of CPU.

The profile under full load was flat. Of the busy time, hashing was 30%, the kernel 23% (wake-ups, the network, zeroing pages),
allocation 8%, trails 6%, and prefetches and checksums 11%, which is where the cache misses on stored records land.

## Tried

| Idea | Result |
|---|---|
| Hashing a fork's writes on an idle core during its round trip (`dd4eb5b`) | Kept, but never measured alone. It is in every figure here |
| Keeping freed memory for longer than a slot (`9ba1d59`) | p50 5.5 to 5.0 s in one pair of runs, mostly in validation, with no change in CPU. Kept |
| Validators that do not wait (`pipeline=0`) | p50 4.1 s and 81 s of CPU. That is the client's choice, not the default workload |

**Wrong guess:** that the slot would be bound by hashing, as the design's arithmetic has it. Sharing removed the validators' hashing,
and what is left is a serial chain of round trips and cache misses, beside 30 builders that share nothing.

## What came of it

| Change | Where |
|---|---|
| Servers run the proposer's block ahead of their validators | [previews.md](previews.md) |
| A node's layer is found in one look-up | [shortcuts.md](shortcuts.md) |
| One request's hashing is shared among idle cores | [trails.md](trails.md#using-idle-cores) |
| Bulk writers get a share of their own | [scheduling.md](scheduling.md) |

Together they took the slot's p50 from 4.8 s to about 3 s. The two chains of round trips are 1.5 s of that on an idle network.
