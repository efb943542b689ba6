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

## The tail, over 200 slots

Five 8-core servers shortly before `2e5618c`, with these figures:

| Workload, on the 6 s clock | Slots | Slot p50 / p99, s | Build / validate p50, s | Commit p50, ms | Server CPU, s a slot | Missed slots; late validators | Floor, s |
|---|---|---|---|---|---|---|---|
| Default, with 0.1.0 | 16 | 5.7 / 9.9 | 2.9 / 3.1 | 196 | 115 | 7; 2,659 of 6,400 | 3.5 after |
| Default | 200 | 4.0 / 6.5 | 2.0 / 2.0 | 28 | 81 | 0; 319 of 80,000 | 3.0 before, 2.4 after |
| `execution=transfers key_skew=1` | 10 | 2.3 / 2.8 | 1.5 / 0.7 | 87 | 54 | 0; 0 | |

The hosts were busier during the first and third rows, so the gain over 0.1.0 is smaller than it looks.

Every machine sampled its kernel's counters four times a second, and each machine of
clients sent one of the floor's pings to each server every 20 ms.

| Suspect | Correlation with the slot's time | Finding |
|---|---|---|
| Time stolen by the hosts | 0.78 | All five slots over 6 s, each on one server. Its validators' extra 2 to 3 s counted as network |
| Retransmissions; TCP timeouts | 0.05; 0.01 | Bursts in about 20 slots, in which the pings also stalled, for 70 to 250 ms. They explain the longest reads, and no slow slot |
| Major faults; waits for the disk | 0.04; -0.07 | None |
| Memory | | A server grew from 2.7 to 3.2 GB in the first 80 slots, and then stayed there |

**Every slot has reads of over 50 ms that the pings did not see.** Of 881 validators' requests that servers logged as taking over 100 ms, eight in ten ended 0.17 to 0.37 s after the proposal, and 841 spent most of
their time waiting for hashes. That is when each server hashes the whole published block on all its cores, ahead of other work. Our guess is that the validator in front then waits for its own cut, and the rest wait for it.
[publishing.md](publishing.md#validators-that-arrive-while-it-is-hashed) has the cause and the cure.

**The machines are slow under load.** In a profile of one server the hash kernel took 7.4 s a slot, a third of the server's CPU. By the count of hashes that is about 1.9 µs each, where an idle machine takes 0.7.

**Lateness feeds on itself.** Once a slot passes 6 s, the next one's builders run on the old tip beside its validators, and then start again. One run with faults stayed at 8 to 12 s for seven slots, and 0.1.0 took ten slots to recover
from its window's filling. So faults were measured again with `pace=flat`. A freeze that began in the build cost 0.9 s, though the proposer was elsewhere: by the code, a fork that is *opening* on a silent server waits the whole
`liveness_ms`, where an open one turns away after 0.34 s. Racing the opening against the silence [now saves 0.45 s](client-failover.md). [overload.md](overload.md#an-overrun) has what an overrun does.

**Filling the window leaves a large cluster behind.** On 16 servers the first slot after it had all its builders on one server, by the machines' CPU, and did not commit. The others were probably still pulling the unpublished blocks.

Bulk writers were last measured here at `4e6e3b3`: with `bulk_forks=8` a slot took 6.0 s and 180 s of CPU, and validation 1.0 to 1.15 times as long as without them.

## The tail on quiet hosts

The same run at `e6f9a50`, for 160 slots, had hosts that stole under 2% of the servers' time ([figures](figures-before-0.4.0.md#five-servers-with-a-whole-base)). The slot fell from 4.0 / 6.5 s to 3.3 / 4.4, and transfers from 2.3 / 2.8 to 1.2 / 1.8.
The floor fell too, from 2.4 to 3.0 s to 2.3, and the older code was not run on these machines. So the run does not say how much of that is ours.

**Wrong guess: that mending the publication's hashing would end the long reads.** On one machine they [nearly vanished](publishing.md#validators-that-arrive-while-it-is-hashed). Here every slot still had one over 50 ms, and the longest of a slot was 109 ms at the median.
Validators' requests that were logged as slow fell from 4.4 a slot to 3.0, of which 2.1 were on one server.

That server was slow with no time stolen: it ran 18 to 36% more ticks than the others for the same number of clients. The slot's time follows the build (correlation 0.82) more than the validation (0.46), and its builders took 2.9 s against 1.5 to 1.9.
Each server had six of the thirty, since placement counts forks at work for each core. [Weights by hash speed](placement.md) were deleted when they did not pay. The next thing to try is a weight from each server's CPU time for the one job that all of them
do alike, which is running the published block.
