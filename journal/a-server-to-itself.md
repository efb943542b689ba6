# A fork that has a server to itself

## The problem

Bulk work takes only the cores that were idle a moment ago, so that it [never stalls a read](scheduling.md#bulk-work-on-idle-cores-without-idle-priority). On a builder's own server the threads that it gives way to are its own client and its own packets. With every core, and helpers always on, 8,000 transfers took [372 ms and not 450 to 490](building-in-parts.md#each-change-on-113-machines) on separate machines. That switch was unconditional.

## Options

All but the last were only reasoned.

| All cores go to | Why not |
|---|---|
| Any bulk work | Threads that only yield [slowed validation 1.62 times](scheduling.md#options) |
| The only connection of the last second | One connection may carry a bulk writer and another fork's reads. And one stray call a slot would switch it off for good |
| The only fork of the last second | A builder's fork of the slot before would count against it |
| **The fork that made the last short request, unless requests have lately changed hands** | Kept |

Each change of hands holds the old rule for 10 ms more, up to a second. So a stray call costs a builder 20 ms of it, and a shared server keeps it through a pause. It also holds while another's bulk job waits, which would else find no thread.
A view fetches by `Read` calls outside its fork. Those that ask only for values count for their connection's newest fork, and any other read is company. Bulk threads still yield after each slice.

**The price:** a server cannot see another server's clients. Where several share a machine, a lone fork's bulk work now competes with them on equal terms. That was not measured.

## Measured

**The gain has not been measured again on separate machines.** Everything below ran on four cores of a machine with a load of 200 to 390, where the old rule never finds an idle core, so only the counts are sure. [`results/view-build/rig.py`](results/view-build/rig.py) ran one builder with its own server, and the rule was switched slot by slot.

| | Its server's background quanta that ran as alone | A build before → after, ms |
|---|---|---|
| 8,000 transfers, 3 fork servers; 5 and 6 slots | All 2,628 | 809 → 708; the best 607 → 623 |
| 1,000 transfers, 7 fork servers, 40 ms apart; 15 and 16 slots | 464 of 899. What kept it company was not traced | 333 and 310 → 263 and 305 |

One reader beside one writer of 20,000 leaves, on one server, in runs of 12 s taken in turn:

| ms | Before | After |
|---|---|---|
| p99 at 200 reads a second | 12.0; 11.3; 9.3; 9.6; 5.2; 5.9; 17.2 | 17.0; 15.0; 10.4; 8.1; 4.1; 10.9; 10.0 |
| The slowest read | 26; 22; 16; 17; 8; 12; 55 | 31; 32; 33; 38; 8; 24; 21 |
| p99 at 10 a second; a second pair gave no report, and was not traced | 6.8 | 5.8 |

The medians of the p99 are 9.6 and 10.4, and of the slowest read 17 and 31, while the machine's load moved between 70 and 250. The last five runs at 200 a second also counted: **none of their 36,172 background quanta ran as alone,** so the bulk threads followed the old rule throughout. A quiet machine has yet to confirm that the tail is the same.

## One slot of 1,000 transfers, in series

The round trips are from reading. The same rig checked them, with 12 slots each at 3 and at 40 ms a round trip: the last column is the difference of the medians over 37 ms. Times from `publish` on count from there.

| Step | Round trips | Syncs | Timers and polls | Measured |
|---|---|---|---|---|
| Open, fetch, execute, hash | 2 or 3 to holders, for the levels of dependence | | | 2.3 |
| Publish | None: it does not wait for its announcement | | | 0 |
| The steps reach a server | 3: the announcement 0.5, **the offer 1,** two hops 1.5 | | A second source after 20 to 150 ms | 2.2 after the announcement |
| Keys that the block only reads | 1 to holders, after the steps | | | |
| *Beside those,* the checked leaves | 2: the claim, the holders, the answer | | The same | Hidden by CPU |
| *Beside those,* a validator's list | 1 for the keys, once they have come; 0.5 to ask for the values | | 5 ms between asks | |
| Values, then the digests | 1.5 | | | 2.6 for the whole quorum, as CPU hides the rest |
| *Beside those,* the layer | 1 after the steps | | The origin checks open shares after 20 ms | |
| Commit | 3.5 | 2 | | 3.7 |
| Forkable everywhere | 1, with the generator's own question | | | 1.0 |

That is about 13 round trips, or 40 ms at 3 ms each, and no timer. **Wrong guess: that waits make the rest.** At 3 ms the servers used 1.3 s of CPU a slot on their four shared cores. The checked leaves came after 247 ms and the steps after 73, so the checkers' work decided. On separate machines it is divided among many more, and has not been timed.

| Could go | Gains | |
|---|---|---|
| **The offer, which only gave the steps' count of slices** | 1 round trip | Built in the commit "Name the count of the steps' slices in the announcement", and removed. At 40 ms, slot by slot, the quickest steps came after 83 and 91 ms, and not 127 and 133. **The quorum did not change measurably** |
| The relays' request for their slices | 0.5 more, if the origin sent them unasked | Not built |
| The holders' round after the steps | 1, if the list said which keys are only read | Not built: it changes all three clients |
| The note that an entry is chosen | 1, and a sync | It stays: [lost voters](../docs/reference/internals.md#going-on-without-lost-voters) rest on it |

That run named the count only if the steps happened to be encoded already, which they were in 14 of 31 slots. The commit waits for that beside the cutting of the shares, which was not timed. It is worth 3 ms once the steps are what a server waits for. **200 ms slots have not been shown to fit.**

## `PublishKeys`

It took 0.7 s where any server that was told had no validator, since each waited to see whether one would ask. That wait is now a task of its own, whose keys count against the budget for passed lists.
