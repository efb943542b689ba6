# Where the time goes, the fourth time

## The questions

Written before any machine was borrowed. [The third run](where-the-time-goes-3.md) missed every target, on hosts so busy that no program held the clock. The changes since were measured on one machine. That cannot say:

1. What do all changes since `f2ffe7c2` gain together at the full peak, on the same hosts and data, and how far is each program from its own limit?
2. Does the default hold the clock for 40 slots, and does a late slot still make the next ones late?
3. Does it hold while machines fail and return, and how many slots does each fault cost?
4. Do 8,000 skewed transfers come within twice their limit, and do slots of 200 ms keep their clock?
5. Does the upgrade from `f2ffe7c2` work at 2 billion leaves, and how long is it until the holders are ready?
6. Does any server crash, hang, refuse or answer wrongly, by the generator's audit or by the independent checker's rules?

The smallest cluster that answers these is again [the whole layout](where-the-time-goes.md#the-machines), since a tail is a matter of how many machines there are. Every step is first tried on about 20 small machines, whose times count for nothing.

## The plan

Fixed beforehand. Each run is made once, and is reported whatever it gives. The old program seeds the state and fills the window. Each program runs with its own generator. Round trips are timed before runs 1 and 4.

| | Program | Load | Slots | Seed | Target |
|---|---|---|---|---|---|
| 1 | `f2ffe7c2` | Default, one slot after another | 6 | 1001 | |
| 2 | `f2ffe7c2` | 8,000 skewed transfers, likewise | 10 | 1002 | |
| 3 | `f2ffe7c2` | Default, on the clock | 10 | 1003 | |
| 4 | New | As 1 | 6 | 1001 | |
| 5 | New | As 2 | 40 | 1002 | p50 of 2 limits, and p99 of 3 |
| 6 | New | As 3 | 40 | 1003 | p50 of 1.7 limits, and p99 of 2.2. No slot missed if the limit is under 2.7 s |
| 7 | New | 1,000 transfers every 200 ms, with 4 builders | 100 | 1004 | At most 1% missed |
| 8 | New | The neighbours on the clock, with failures, once the window is full of large blocks again | 40 | 1005 | At most 2 missed, and on time within two slots of each fault |

The failures are [the earlier schedule](failures-at-the-peak.md#the-schedule), counted from the end of the warm-up.

| Fails at, s | Returns at | Who | How |
|---|---|---|---|
| 10 | 30 | The leader | It falls silent, and loses power |
| 50 | 70 | The first holder of zone 1 | Likewise |
| 85 | 105 | The first builder's server | Its process is killed, and the builder goes on |
| 120 | 140 | The first validators' server | It falls silent, and loses power |
| 165 | 185 | Zone 3: 39 holders, two voters and nine validators' servers | Likewise, all at once |

The independent checker's clients run beside run 8, except those that commit or rewind, which would change the workload.

## The machines

500 again, with 2 billion leaves, a window of 72 and an identity for each client. They are virtual, on shared hosts, and talk through tunnels that use their own cores. All have IFMA, and their processors differ by a factor of 2. The disks' read-ahead was set to 128 kB, as the manual asks.

**Before** is `f2ffe7c2` and **after** is `90baa19c`, both with LTO. The rehearsal took 18 core-hours, and the run 596.

| The hosts | Before | After | Before run 8 |
|---|---|---|---|
| Idle round trip, median, ms: builder to holder; validator to server; server to holder | 2.9; 2.7; 2.8 | 3.5; 3.3; 3.7 | 2.7; 2.4; 2.6 |
| The default's limit from those, s | 2.6 | 3.2 | 2.4 |
| Stolen from builders and holders while building, %, in runs 1 and 4 | 6 and 7 | 11 and 9 | |
| Stolen from validators' servers and holders while validating, % | 6 and 8 | 7 and 8 | |

The default's limit is 296 of each of the three round trips, and 0.1 s for the hashes that must be in series. That of transfers is a dozen round trips, the builder's one hashing (0.27 s) and one hashing of the new roots on eight cores (0.13 s), with the hashing scaled by the block's size.

**The limits are rough.** Each is from a few seconds of round trips, and the hosts change from minute to minute. The ratios of runs 4 and 6 use 3.2 s, as planned, which flatters them. By the 2.4 s that was timed 13 minutes later, run 4 is 2.4 / 3.2 times its limit and run 6 is 2.6 / 5.4.

## Every run, in order

| | Program | Load | Slots | Missed | p50 / p99, s | The limit, s | Times the limit |
|---|---|---|---|---|---|---|---|
| [1](results/peak-4-01.json) | Before | Default, one slot after another | 6 | 1 | 5.8 / 6.8 | 2.6 | 2.2 / 2.6 |
| [2](results/peak-4-02.json) | Before | 8,000 skewed transfers, likewise | 10 | 0 | 1.85 / 3.1 | 0.43 | 4.3 / 7.1 |
| [3](results/peak-4-03.json) | Before | Default, on the clock | 10 | **9** | 7.5 / 11.0 | 2.6 | 2.9 / 4.3 |
| [4](results/peak-4-04.json) | After | As 1 | 6 | 3 | 5.8 / **7.8** | 3.2 | 1.8 / 2.4 |
| [5](../docs/results/network-transfers.json) | After | As 2 | 40 | 0 | **1.63 / 3.0** | 0.44 | **3.7 / 6.7** |
| [6](../docs/results/network-peak.json) | After | As 3. 39 committed | 40 | **16** | **6.1 / 12.8** | 3.2 | **1.9 / 4.0** |
| [7](../docs/results/network-fast.json) | After | 1,000 every 200 ms. 57 committed | 100 | **100** | 0.41 / 1.65 | 0.09 | 4.5 / 18 |
| [8](../docs/results/network-failures.json) | After | The neighbours on the clock, with failures. 36 committed | 40 | **25** | **10.3 / 28.4** | 2.4 | 4.3 / 12 |

**No target is met.** Slots that were given up enter with the time that they had had, so the times of runs 6 to 8 are lower bounds. The two fillings of the window each ended with four slots of one builder and one validator, which are not measurements.

**Without a clock the default is no shorter than before,** on hosts that stole more. The first ten slots of run 5 took 1.96 s at the median, against run 2's 1.85, so its gain is within the hosts' changes too. What did fall is the work: the servers' CPU in a slot from 519 to 412 s, and from 197 to 148 with transfers. They sent 3.9 GB for 4.0, and 3.0 for 3.8.

## The table

The default is runs 1 and 4, whose slots do not overlap, and transfers are runs 2 and 5. Times are means in ms, **before → after**.

| | Default: half | 90% | Last | Transfers: half | 90% | Last |
|---|---|---|---|---|---|---|
| Builders have their roots, from their start | 2,288 → 2,088 | 3,407 → 3,276 | 4,745 → 4,365 | 946 → 656 | 1,402 → 887 | 1,815 → 1,622 |
| The proposer, whom the slot waits for | 2,013 → 2,614 | | | 1,027 → 676 | | |
| Its `publish` | 19 → 41 | | | 147 → 33 | | |
| The whole block is open on validators' servers, from its announcement | 496 → 670 | 549 → 740 | 1,106 → 786 | 489 → **572** | 531 → 619 | 570 → 660 |
| Its layer is staged there | 796 → 941 | 905 → 1,245 | 952 → 1,276 | 593 → 724 | 663 → 775 | 706 → 839 |
| And on the other servers | 392 → **1,413** | 470 → 1,507 | 607 → 1,547 | 499 → 686 | 599 → 759 | 720 → 886 |
| Validators have voted, from the proposal | 3,042 → 2,916 | 3,538 → 3,347 | 5,406 → 4,203 | 580 → **660** | 656 → 724 | 785 → 827 |
| The commit: median and worst | 62 → 60 | | 96 → 79 | 85 → 52 | | 123 → 327 |
| Servers can fork the block, from the commit's answer | 7 → 8 | 40 → 11 | 64 → 33 | 6 → 30 | 66 → 84 | 154 → 227 |

In the default, validators now start on the block's first part, which is open after 95 ms. So their look-ups, with the waits for the block, fell from 528 to 143 ms, though the whole opens later.

| Single requests, ms | Default: typical | Slowest 1% | Transfers: typical | Slowest 1% |
|---|---|---|---|---|
| A validator's read, or its wait for its keys | 7.9 → 8.4 | 29 → 37 | 151 → 248 | 639 → 1,106 |
| Opening a fork | 4.7 → 5.4 | 114 → 114 | 4.6 → 8.1 | 175 → 385 |

Machines' time in runs 4 and 5, in percent of their cores, as the mean of each role. Building lasts until the proposal, and validating from there until 90% have voted. What a row lacks is interrupts and the sampling.

| Default | Computing | The kernel, for the server | The tunnel | Idle, for the disk | Stolen | Idle | Sent, MB/s |
|---|---|---|---|---|---|---|---|
| Building: builders | 25 | 4 | 4 | 0 | 11 | 51 | 4.0 |
| Building: holders | 7 | 6 | 5 | 0 | 9 | 68 | 4.0 |
| Validating: validators | 3 | | 2 | 0 | 4 | 89 | 0.1 |
| Validating: their servers | 11 | 4 | 4 | 0 | 7 | 70 | 12 |
| Validating: holders | 5 | 5 | 6 | 0 | 8 | 69 | 1.9 |
| Validating: voters | 4 | 3 | 3 | 0 | 6 | 82 | 9.2 |
| **Transfers** | | | | | | | |
| Building: builders | 51 | 4 | 4 | 0 | 5 | 32 | 8.6 |
| Building: holders | 12 | 8 | 3 | 2 | 6 | 67 | 8.9 |
| Validating: their servers | 7 | 5 | 3 | 0 | 8 | 74 | 41 |
| Validating: builders' servers | 16 | 7 | 5 | 0 | 6 | 62 | 43 |

**The machines still wait,** except for the builders of transfers, and the chains say for what:

| ms | All | The client's turn | Its network | To leave | In flight | At the holder | Look-ups | Hashing | For a core |
|---|---|---|---|---|---|---|---|---|---|
| Run 1: the first 90% of builds | 2,349 | 27 | 183 | 96 | 796 | 285 | 280 | 448 | 192 |
| Run 6: the same | 2,113 | 24 | 130 | 82 | 850 | 246 | 234 | 245 | 266 |
| The last 10% | 3,997 | 34 | 298 | 172 | 1,877 | 216 | 431 | 374 | 549 |
| Run 1: the first 90% of validators | 3,010 | 17 | 868 | 294 | 940 | 277 | 523 | 21 | 84 |
| Run 6: the same | 2,782 | 13 | 955 | 315 | 1,040 | 222 | 114 | 15 | 115 |
| The last 10% | 3,471 | 13 | 1,533 | 297 | 1,233 | 196 | 137 | 15 | 126 |
| Run 2: the proposer of transfers | 1,165 | 56 | 588 | 0 | 0 | 0 | 97 | 84 | 448 |
| Run 5: the same | 701 | 311 | 22 | 0 | 3 | 2 | 126 | 181 | 40 |
| Run 2: the first 90% of validators | 558 | 80 | 76 | 0 | 0 | 1 | 381 | 37 | 7 |
| Run 5: the same | 640 | 132 | 63 | 0 | 0 | 0 | 420 | 18 | 6 |

| Who was last | Why |
|---|---|
| Builders | **A slower machine.** In run 6 the proposer's build follows its stolen time, with a correlation of 0.96 and 72 ms for each percent. The 14 proposers with 3% or less took 1.86 s, and the two with 55 and 58% took 6.2. No build left its own server |
| Validators | **Their own machines, in part.** The 40 that were last most often had 14% stolen, and the rest 3%. The last tenth loses 0.58 s on the way to its server, and 0.19 from there to the holders. The server explains 12% of the variance |
| Servers, to fork a block of transfers | Mostly one with much stolen time. A voter with 54 to 68% was last in 11 slots in a row. 143 of the 227 ms come after the 90% |

## What stands between the result and the limit

**On the clock, each series of misses began with a proposer on a stolen machine.** Slots 15, 22, 26 and 35 of run 6 started on time, and their proposers had 34, 25, 55 and 25% stolen. The other 12 misses followed those: slot 26 made six more late, and slot 35 five, with two more stolen proposers among them.
A usual slot has too little to spare, so a wait of 2.9 s took six slots to work off. The last series was still going when the run ended, and gave up one slot. The old program missed its last six slots, and was not run for longer.

Run 6's mean slot is 6.9 s, or 3.7 over its limit.

| s | What | The measurement |
|---|---|---|
| 0.89 | The validators' tail, the commit and the last server | The second half takes 3,736 ms, and the mean validator 2,851 |
| 0.73 | A quiet builder's work and wake-ups | 1,859 ms, against 1,127 for its round trips and hashes |
| 0.69 | The proposer's machine | 2,546 ms, against those 1,859 |
| 0.65 | A validator's rounds, beyond the wire | 313 ms to leave, 219 at the holder and 116 for a core |
| 0.60 | Waiting for the last slot's late block | The proposal comes after 3,143 ms |
| 0.13 | A validator's look-ups, and its waits for the block | |

With transfers the mean slot is 1.70 s, or 1.26 over.

| s | What | The measurement |
|---|---|---|
| 0.53 | **The block's opening, which got slower** | The quorum takes 680 ms, against 613 before. It took under 0.45 s in 18 slots, and 0.87 to 1.84 in 15. The origin has read its proof at 144 ms, and the median server has it at 535 |
| 0.42 | The build and its `publish` | 709 ms, against 1,174 before. The waits for a core and for the local server are gone |
| 0.31 | The commit, and the slowest server's layer | 75 and 227 ms |

**The slow openings were not traced.** They were rarer while one server stayed badly stolen, and commoner while that changed from slot to slot. So our guess is a share whose checker or relay has only just become slow.

At 200 ms a slot's parts still add up to more than the period: 120 ms for the median build, 122 to the quorum and 40 to commit. So every slot starts late, and 43 were given up.

## The failures

Cutting a machine off took 6 to 13 s to reach all 500, and each such step delayed the next. So **the faults came up to 13 s later than planned, and their returns up to 27.** The machines lost power once they were cut off, and kept all that they had written.

| Cut off from, s | Started at | Who | Slots | Missed | What happened |
|---|---|---|---|---|---|
| 6 | 35 | The leader | 2 to 6 | 4 | Another led within 4 s of the start of the cut, and slot 2 was on time. Slots 3 to 6 had builds of 2.5 to 3.6 s |
| 52 | 85 | A holder | 9 to 14 | 2 | Slots 9 to 12 were on time. Slot 14 had a build of 4.4 s |
| 98 | 120 | A builder's server, killed | 15 to 19 | 0 | |
| 131 | 156 | A validators' server | 21 to 25 | 5 | Slot 20 was already late. Slot 23 had a build of 5.8 s, and slot 26 was on time |
| 178 | 207 to 212 | Zone 3 | 29 to 40 | 12 | Every slot from 29 to 36 committed, but each waited longer for the last. **The chain was still late 40 s after the return.** Slot 36 had a build of 8.0 s |

Slots 20 and 27 were missed with nothing down. Run 6 missed 16 with no fault at all, so this run cannot say what a fault costs by itself.

**What makes the slots long is no fault, but the racing commits.** It shows from the first slot of the warm-up. The proposer's commit takes 27 ms. The 29 that lose to it take seconds to be refused as `stale_base`. All commits together took **3.7 s at the median and up to 16.2,** where [the third run](results/peak-3-05.json) had 0.75 and 6.8, and [the second](results/peak-2-neighbours.json) 0.9 and 3.8.
Meanwhile one validators' server is 80 to 90% busy for 10 s, most of it in its bulk threads. It can fork the block only 2 s after the commit, and its 20 to 40 validators wait for a core and take 7 to 19 s. The last votes add 3.3 s to the mean slot, against 0.7 in run 6, and a server's memory reached 7.2 GB.
**The cause was not traced.** We suspect that each racer's fork is now hashed for its commit, and that this goes on when its base is no longer the tip. The bulk writers were not switched off, so they are not ruled out. The rehearsal, on `883fae50`, showed it too. [A later reading](bugs/racers-each-hash-the-layer.md) found a likely cause.

## Crashes, hangs, refusals and wrong answers

**No server crashed or logged an error, and no answer was wrong.** Every run ended its audit, and all eight histories pass `chaos --check`.

The independent checker's model cannot hold 2 billion leaves. So it got only the leaves that its clients touched, each proved against its block's root by its own hash, and took the commits and rewinds from the generator's record. That copy knows the rule for slot 0. Twelve of its clients ran, all through `forkwood run`, the commands or raw calls, and none in Python.
Of 14,919 answers, 9,645 were compared with the model and 9,341 put in the chain's order, and all 62 fork servers had the same headers at the end. **It found no violation,** and no error outside a fault or the 11 s after it. On the rehearsal's record it found all of seven planted errors.

| When | What | Verdict |
|---|---|---|
| Run 8 | Losing commits took up to 16 s, and single requests up to 14 s | **A bug,** above |
| Run 8 | 76 `unavailable` and 6 `fork_not_found`, whose examples name machines that were cut off. The checker's clients had 6 `unavailable`, and lost 5 forks | As promised. The generator's were not matched with the faults one by one |
| Runs 7 and 8 | 3 and 1,270 `stale_base` | Late and losing commits, and racing rewinds |
| Run 8, 15 s after the zone's return | One server logged "a published block was not run", since "that publication is not here" | Not traced |
| Run 8 | 9 of the zone's 39 holders were not yet ready 100 s after their start, as they were still reading their extents | As documented. They serve meanwhile |
| The upgrade | Three followers logged "no voter has yet confirmed who is revoked", with the advice to edit `members`, while the voters were still starting. All were ready within 7 s | **A needless alarm** |
| The second filling | 22 holders' heartbeats were refused, two followers were "not in touch with a leader" for a moment, and one layer "did not arrive whole". There was no election | Not traced. Logs were being collected, and the network's rules set once |
| The first filling, by the old program | About 1,400 heartbeats were refused with "reaches no leader", for two minutes after the only election | Not traced. Machines were being added for part of it |
| Throughout | `status` warned that the holders were running out of room | True: 13 such holders are nearly full with this state. Folding went on |

**The upgrade works at this size,** with no step but a stop and a start. Every server stopped within 2.2 s. The fork servers were ready after 4 to 7 s. The holders, which now read their 16 GB first, were ready after 27 to 108 s, and 42 at the median.

## To repeat it

[`results/peak/`](results/peak/) has the sampler, the timing of round trips and the script for these tables. `init --seed-roots` saves hashing the seed again.

| Step | Minutes |
|---|---|
| Start the holders and seed them, and add the other servers | 12 |
| Fill the window, while the validators' machines start | 6 |
| Runs 1 to 3 | 5 |
| The upgrade | 2 |
| Runs 4 to 7 | 10 |
| Fill the window again, and run 8 | 9 |
