# Modules that import one way, and standard names

## Problem

A review found 17 of the store's 25 modules in one cycle, and standard ideas under invented names. A test now fails on any new cycle, with a list of exceptions that may only shrink. That list had 43 lines.

## What cut them

Thirty went by moving code, with no change of logic. There were three kinds.

| Kind | Examples | Cure |
|---|---|---|
| A plain type in the file of its first user | `Record` in the base, the layer set in `Storage`, `Piece` above the base that names it | Move the type down |
| State and the task that drives it in one file | The server's lag, load reports and counters, each with an `impl Node` | The state stays below `Node`, and the task goes above it |
| A whole `&Node` passed for two of its fields | Decoding a request | Pass a struct of those fields |

The 13 that remain are cycles of ownership. A block owns its trails, and `Storage` owns the publications and drafts, so each would need a new owner above the block that every view carries. `Store` starts the jobs
for copies, repairs and rebuilds, which in turn open stores. Moving files cannot mend those, and they were left rather than hidden by nesting one module inside another.

## Server ids

`ServerId` is one newtype in place of two aliases of `u64`. It is stored and configured as the bare number, which the golden bytes check. Its `Debug` prints the bare number too, because operators' messages list sets of servers.
The public client keeps `u64`, as released.

**A wrong start.** Applying the compiler's suggested conversions went through the whole replica before it showed that openraft's node id was still `u64`. Name the type to the library first, and most mismatches never appear.

## Names

The renames were a script over identifiers and comments that leaves string literals alone, so no metric, message or file name could change. `era`, `regulars`, `stamp` and `Share` stay, since the manual, a metric or the embedded
store's interface shows them.
