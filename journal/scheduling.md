# Keeping bulk work from stalling reads

## Problem

Aztec's path reads take 2 s at p99 while four other forks insert 40,000-leaf batches, because all share one queue of long jobs.
Ours must take 2 ms, and 5 ms on one core.

## Options

| Design | Verdict |
|---|---|
| A separate hash pool at a lower `nice` | Not built. The kernel may let a running thread finish a slice of about 3 ms first, and every small hash would cross threads twice |
| A pool at `SCHED_IDLE` | Not built. Any other busy process on the machine would starve commits |
| A semaphore held while a job runs | Not built. On one core, a job that holds the only permit and waits for a shared overlay deadlocks |
| **One runtime, 200 µs slices, and a turnstile for bulk work** | Kept |

The turnstile is a semaphore with one place a core that is held only across the yield between two slices. However many bulk jobs
there are, about one a thread is runnable, and the runtime polls its sockets between any two of their slices. Work counts as bulk
once it has been split into parallel jobs or has run for 24 slices, so the millisecond of hashing behind a validator's path read
never queues there.

Slices are measured by the clock and not by counting hashes, since the portable kernel is six times slower than the vector one.

## Filling the lanes

Hashing goes a level at a time within one tree. A write of 27 transactions gives rows of 27 to 108 hashes, so only the top four
levels are narrower than the 16 lanes. Batching across forks would fill those too, but would make one fork wait for another, and
was not built. Paths stop at the highest level that the tree's size reaches; the 14 or so single hashes from there to the root
are done only when a root is asked for.
