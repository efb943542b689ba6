# Modules that import one way, and standard names

## Problem

A review found 17 of the store's 25 modules in one cycle, and standard ideas under invented names. A test now fails on any cycle. It began with a list of 43 exceptions, and has none.

## What cut them

Thirty went by moving code, with no change of logic. There were three kinds.

| Kind | Examples | Cure |
|---|---|---|
| A plain type in the file of its first user | `Record` in the base, the layer set in `Storage`, `Piece` above the base that names it | Move the type down |
| State and the task that drives it in one file | The server's lag, load reports and counters, each with an `impl Node` | The state stays below `Node`, and the task goes above it |
| A whole `&Node` passed for two of its fields | Decoding a request | Pass a struct of those fields |

The other 13 were cycles of ownership, or of messages.

| Cycle | Option | Verdict |
|---|---|---|
| A block owned the trails that read it | A cursor holds its trail | A trail keeps some cursors, so the pointer must be weak, and each write would upgrade it on a contended line |
| | A view passes the block and the trail to every call | Two arguments through about twenty functions, and two clones for each job |
| | **`TrailedBlock` owns both, and reads as its block** | Kept. Pins still count the bare block, since a job may hold only that |
| `Storage` owned the publications, which hold views | **The store owns them, and hands them to each fork** | Kept. It also showed an upward call that the test cannot see: a view's prefetch waited for a publication. The fork now does |
| `Storage` owned drafts and two caches, which were defined above it | Move the data down, and leave the work above | None of the three needed a block |
| Copies, repairs and checks imported `store` | `directory`, `chain_log` and `stopped` go below them | They needed only a stopped store. What needs a running one, such as lending, moved up into `store` |
| `peers` imported every feature for its messages | The messages are plain data in `peers` | |
| Admission evicted forks, and ran as a task of the `Node` | A trait of four methods, and the task above the node | |

The test reads imports, so it misses a call to a method that a higher module adds to a lower one's type. The audit was one such, and is now a method of `Storage`.
The store's and the server's `lib.rs` list their modules in groups, lowest first, and a second test holds them to that.

Cutting these 13 cost no CPU time. `forkwood timings operations --leaves 300000 --txs 2000 --repeats 3` ran three times beside the code before it, on a busy machine.
It took 27.5, 26.5 and 26.6 s of user time, against 27.6, 26.6 and 26.7 s.

## Logic that was written more than once

| Logic | Now |
|---|---|
| Recording calls, in the probe and in the load generator | One `Caller` describes each call, and one `ForkCaller` numbers a fork's. That added about 130 lines, most of them a trait over the kinds of fork. The two keep their own loops to a verdict: the generator takes a refusal as a new attempt, and the probe asks other servers on purpose |
| The rule for a low leaf | `low_leaf_after`. The reference trees keep their own, on purpose |
| Memory that counts against the budget for forks | `Charge`, in place of three destructors |
| Magic, version and checksum | `record::open_versioned` for the two manifests that read a version. The others only compare a prefix |
| Wrappers for `spawn_blocking` | One in each of `store`, `replica` and `proto`. The replica's gives an error at shutdown, where the others wait to be dropped |
| Hedging, and trees of relays | Left. The two hedgers and the two trees choose by different facts, and share only a timer or a division |
| Logging a first failure and trying again | Left. It is two lines in each job, and each keeps its error for another reader |

## Server ids

`ServerId` is one newtype in place of two aliases of `u64`. It is stored and configured as the bare number, which the golden bytes check. Its `Debug` prints the bare number too, because operators' messages list sets of servers.
The public client keeps `u64`, as released.

**A wrong start.** Applying the compiler's suggested conversions went through the whole replica before it showed that openraft's node id was still `u64`. Name the type to the library first, and most mismatches never appear.

## Names

The renames were a script over identifiers and comments that leaves string literals alone, so no metric, message or file name could change. `era`, `regulars`, `stamp` and `Share` stay, since the manual, a metric or the embedded
store's interface shows them.

"Archive" had come to mean both the chain's index and a follower that keeps every block. The first is now `ChainIndex`, and only the released option `archive_every_events` keeps the old word.

`LeafIndex` is the type of the public interface and of the key indexes. Inside the store, trails and blocks still pass leaf indices as `u64`, beside positions and sizes.
