# Where the time goes at the full peak

## The questions

Written before any machine was borrowed. The layout of two-core holders, eight-core validators' servers and builders with servers of their own has run only at a third of the peak, and its reports had means and no tails. One machine cannot say:

1. How far is the full peak's slot from what the round trips of these machines allow?
2. In each phase, how long after half of the machines do nine tenths end, and the last?
3. Until then, are the machines busy, or do they wait, and for what?
4. Are the last ones the same machines in every slot?

The smallest cluster that answers these is the whole layout, since a tail is a matter of how many machines there are.

## The machines

The servers were commit `7faf080f`, with 2 billion leaves and a full window of 72. Each client had an identity of its own.

| Machines | Cores of each | Run |
|---|---|---|
| 117 | 2 | Nine copies of 13 holders, with no locked memory, since the limit was 8 MB |
| 5 | 4 | Voters that take no clients |
| 27 | 8 | The validators' servers |
| 30 | 4 | A builder each, with its own follower |
| 320 | 1 | The 400 validators. **No more than 500 machines were to be had,** so 80 have two |
| 1 | 8 | The generator that keeps the clock |

All have IFMA. They are virtual, on shared hosts, and talk through tunnels that use their own cores. **The hosts were busy.** Under load they stole 5 to 12% of a server's time on average, and 47% of the worst holder's.
A round trip of UDP before the first run took **3.3 ms** at the median, 2.3 at the tenth percentile and 16 at the 99th. The generators were starting meanwhile. Another day's hosts would give other figures.

Each machine read its counters of CPU, disk and network every 100 ms, or 200 for validators. Those were matched with the slots by measured clock offsets. The rest is from the reports, and from `bench --finishes`.

## Every run, in order

| Load | Slots | Missed | p50 / worst, s | The limit, s | Over the limit |
|---|---|---|---|---|---|
| [Default, on the clock](results/peak-clock-1.json) | 16 | **16** | 15.1 / 20.4 or more. Nine were given up | 3.0 | 5 times |
| [Default, one slot after another](results/peak-flat-1.json) | 6 | **6** | **10.2 / 16.6** | **3.0** | **3.4 times** |
| [8,000 skewed transfers, one slot after another](results/peak-transfers-1.json) | 20 | 0 | **3.0 / 4.2** | About 0.45 | 7 times |
| 1,000 transfers every 200 ms, with 4 builders | 100 | **100** | 0.9 / 4.8, of the 27 that committed | | |

The default's limit is 296 round trips for the builder and 592 for a validator, at 3.3 ms, and 0.1 s for the hashes that must be in series. At 2.3 ms it would be 2.1 s.
That of transfers is rougher: a dozen round trips, the builder's one hashing (0.27 s as measured), and one hashing of the new roots on eight cores (0.13 s).

The first three runs had no wrong answer, and all four histories pass the checker. The last run's audit was still going after 86 s, and was stopped. **So it has no report, and its answers were not audited.** Its row is from its progress lines.
**Blocks of 48,000 and the neighbours were not run:** the machines' time was spent.

## The table

The default is the run without a clock, whose slots do not overlap. Times are in ms, and means over the slots.

| | Default: half | 90% | Last | Transfers: half | 90% | Last |
|---|---|---|---|---|---|---|
| Builders have their roots, from their start | 3,638 | 5,630 | 8,470 | 1,546 | 2,620 | 3,674 |
| The proposer, whom the slot waits for; its `publish` | 4,009; 33 | | | 1,512; 216 | | |
| The block is open on validators' servers, from its announcement | 473 | 620 | 825 | 539 | 678 | 819 |
| Its layer is staged there | 809 | 1,030 | 1,321 | 837 | 1,056 | 1,251 |
| And on the other servers | 482 | 608 | 821 | 637 | 808 | 1,062 |
| Validators have voted, from the proposal | 4,553 | 5,664 | 7,673 | 653 | 853 | 1,336 |
| The commit, of which a slot has one: median and worst | 75 | | 96 | 85 | | 289 |
| Servers can fork the block, from the commit's answer | 18 | 45 | 92 | 18 | 77 | 392 |

| Single requests, ms | Default: typical | Slowest 1% | Transfers: typical | Slowest 1% |
|---|---|---|---|---|
| A fork's request | 10.9 | 70 | 15 | 1,270 |
| A validator's read, or its wait for its keys | 10.9 | 72 | 15 | 762 |
| Opening a fork | 6.8 | 133 | 21 | 236 |

Machines' time, in percent of their cores, as the mean of each role. Building lasts until the proposal, and validating from there until 90% have voted.

| Default | Computing | The kernel, for the server | The tunnel | Idle, for the disk | Stolen | Idle | Sent, MB/s |
|---|---|---|---|---|---|---|---|
| Building: builders | 8 | 2 | 2 | 0 | 7 | 78 | 1.8 |
| Building: holders | 6 | 6 | 4 | 4 | 12 | 64 | 2.4 |
| Building: validators' servers | 5 | 1 | 1 | 0 | 5 | 85 | 1.8 |
| Validating: validators | 2 | | 2 | 0 | 4 | 91 | 0.1 |
| Validating: their servers | 11 | 3 | 3 | 0 | 11 | 68 | 7.8 |
| Validating: holders | 5 | 5 | 4 | 2 | 10 | 69 | 1.0 |
| Validating: voters | 4 | 2 | 3 | 0 | 11 | 78 | 7.1 |
| **Transfers** | | | | | | | |
| Building: builders | 13 | 2 | 2 | 0 | 10 | 71 | 7.0 |
| Building: holders | 9 | 6 | 2 | 6 | 8 | 65 | 6.2 |
| Validating: their servers | 27 | 4 | 2 | 0 | 12 | 52 | 41 |
| Validating: the generator | 16 | | 7 | 0 | 15 | 62 | 314 |

The few percent that a row lacks are interrupts and the sampling. In the default, no holder or validators' server was over 36% busy. **The machines wait,** and the chains say for what:

| ms | All | The client's turn | Its network | To leave | In flight | At the holder | Look-ups | Hashing | For a core |
|---|---|---|---|---|---|---|---|---|---|
| Default: builders on their own server | 3,102 | 21 | 315 | 78 | 1,213 | 599 | 330 | 542 | 114 |
| Builders elsewhere | 4,970 | 14 | 3,257 | 180 | 1,626 | 780 | 403 | 585 | 226 |
| The first 90% of validators | 4,450 | 12 | 1,168 | 662 | 1,554 | 557 | 474 | 9 | 103 |
| The last 10% | 6,356 | 8 | 1,955 | 876 | 2,286 | 692 | 544 | 10 | 162 |
| Transfers: the first 90% of builders | 1,592 | 343 | 395 | 11 | 16 | 341 | 108 | 336 | 34 |
| The last 10% | 3,267 | 1,850 | 524 | 37 | 34 | 395 | 111 | 319 | 98 |

A fork that moves counts both of its copies, so such rows add up to more than their whole. With transfers, the view's fetches are in the client's turn.

| Who was last | Why |
|---|---|
| Builders | **They were sent away from their own server.** The probe called 13 of the 30 slow for nearly all of the run, though these were then idle. Half of all builds ended elsewhere, and took 1.9 s longer. Of the 14 builders that stayed, the means were 2.2 to 3.8 s, and followed their machines' stolen time (a correlation of 0.8) |
| Validators | **Partly slower machines, and mostly whoever met a delay.** Two of 20 servers, which had 17 and 23% stolen, had a third of the last tenth. But a validator's server explains only 16% of the variance, and its own machine 14%. The 40 that were last most often had 8% stolen, against 4. Sharing a machine made no difference |
| Rounds | **Holders' disks and hosts.** The median holder's disk read in 0.36 ms, but 24 of 117 averaged 2 to 98 ms. Those still made 15% of all reads, and 90% of the waiting for disks. Of the 24, 15 were also writing 30 MB a slot, but so were 34 quick ones. A round took a builder 6.3 ms and a validator 9.3, where the wire needs 3.3 |
| Servers, to fork a block of transfers | One straggler or two: 315 of the 392 ms come after the 90%. Three servers were last in 12 of 20 slots. The commit comes before the slowest have staged the layer |

**Whether moves help is not settled.** Half of the validators moved, and took 4.0, 4.6 and 5.7 s with none, one and two moves. But it is the slow ones that move. Only a switch can tell.

## What follows

1. **Keep a builder on its own server** unless that is dead or behind. The probe's rule, twice the median, flags a third of the servers on such hosts. Seven of the validators' 27 servers also had nobody.
2. **Wait less for the slowest holder.** Rounds are 2.8 s of a validator's 4.45, and 1.9 of a builder's 3.1. A holder's own time should count in choosing it. Its scrub and audit take a sixth of its CPU.
3. **Take work out of the chain, and hops out of the path.** A builder's server works for 0.87 s in series while three of its four cores idle. Cheaper messages will gain less than fewer wake-ups, since no core is full.
4. With transfers, the generator takes 575 ms to send the proposal's keys to 320 machines. That hides the 540 ms until the block opens, so **opening it sooner will not show until the gossip is quicker too.** The servers send 3.7 GB a slot.

**Wrong guess: that tripling the layout would leave the slot at the 5.2 s of a third.** The hosts, the size and the identities all differ from that run, so we cannot say how much each adds. The busy hosts are the likeliest cause: the mean validator's rounds were in flight for twice as long, on servers with no more clients.

**Wrong order: the clock first.** Once a slot overruns, the next builds twice and they overlap, so that run shows only the collapse. Begin without a clock. An audit takes 35 to 60 s here, and filling the window 165.
