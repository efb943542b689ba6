# Keeping bulk work from stalling reads

## Problem

Aztec's path reads take 2 s at p99 while four other forks insert 40,000-leaf batches, because all share one queue of long jobs.
Ours must take 2 ms, and 5 ms on one core. Eight such writers must also slow validation by at most 1.3 times.

The first design was one runtime, 200 µs slices, and a turnstile that let about one bulk slice a core be runnable. It gave reads 4.7 ms,
and 9 to 111 ms on one core, and a full machine validated 3.3 times slower. Slices bound a single wait, but not a share: a bulk writer
had a job runnable on every core, and a builder had one.

## Options

Three servers and the generator on 6 cores, with 3 builders, 75 validators, 4,000 transactions a block and `pace=flat`. Each figure is
one pair of 4-slot runs, with `bulk_forks=2` over without. Other programs kept the machine at a load of 30 to 75, and one pair varies
as much as neighbouring rows differ, so every pair is given.

| Who runs bulk work | Commit | Validation p50 | Validation p99 | Bulk writes done |
|---|---|---|---|---|
| The runtime, through a turnstile | `92f24b0` | 1.53, 1.39, 1.79 | 1.54, 1.19, 1.64 | 35 to 41 |
| The runtime, from a queue that is fair between connections | `b92b67b`, `FORKWOOD_BULK=runtime` | 1.08, 1.36, 1.36 | 1.01, 1.34, 1.26 | 30 to 34 |
| Threads of its own, from that queue | `b92b67b`, `FORKWOOD_BULK=threads` | 1.58 | 1.74 | 51 |
| Those threads, yielding after each slice | `b92b67b` | 1.62 | 1.49 | 37 |
| **The request on such a thread, and its parallel jobs at `SCHED_IDLE`** | `0a6232e` | 1.11, 1.08, 1.45 | 1.22, 1.10, 1.57 | 12 to 14 |

One server alone on 4 cores gave the same order: 1.27 for the runtime, 2.12 for threads, 1.48 for yielding, and 1.06 with all the
threads moved to `SCHED_IDLE` by `chrt`. The fair queue on the runtime is the close second, and is simpler. It lost because it can
give way only within its own process. The price of the winner is in the last column: bulk writers get what is left.

Putting everything at `SCHED_IDLE` would be wrong in three ways, and each shaped the design.

- **It starves.** So a request works through its own list of jobs on an ordinary thread, and idle threads only help. A helper that
  starves in mid-job holds the request up, so requests then do without helpers for a while. Beside eight spinning processes on four
  cores, a 0.5 s batch took about 5 s.
- **It inverts priorities.** A thread can lose its core while it holds a trail's lock, and an unprivileged process cannot raise it
  again. So only jobs that read and hash run there, and work that other forks wait for is moved off.
- **It is inherited.** A blocking thread started for a helper's cold page would later sync a commit. So each pool has its own.

A share belongs to a connection, because whole fleets use one identity. Someone who opens many connections gets many shares.

## The idle threads go

The guard against inversion was a rule that nothing checked, and helpers did take shared locks: the hash cache's, the queue's own, and a spread base's record cache. A starved helper also holds up its request's job.
So the close second was built again, now only for clients' work that nobody else waits for: one driver task a thread takes a slice from the fair queue and yields. The commit path keeps its own threads.
Both are in `cc09e62`, chosen by `FORKWOOD_BULK`.

`forkwood timings neighbours --leaves 500000 --duration-ms 2000` on a quiet 32-core EPYC, with the server on 8 cores. The slowest answer in each of three runs, in ms:

| Beside eight looping 40,000-leaf inserts | Idle threads | **In turns on the runtime** |
|---|---|---|
| 1 read | 0.6, 0.5, 0.6 | 0.8, 4.0, 2.7 |
| 1,000 reads | 2.3, 4.9, 2.0 | 2.1, 2.7, 4.5 |
| A 64-leaf insert, which takes 18 to 24 on an idle server | 37, 31, 37 | 21, 19, 22 |
| The same beside a frozen client's 128 inserts | 133, 21, 23 | 16, 17, 14 |
| Large inserts a second | 1.2, 1.3, 1.2 | 1.2, 1.1, 1.2 |

A lone read can now wait a few milliseconds where it waited under one. In return the worst case is gone, with `STARVED`, the resting and the yields to the kernel.

**Not measured again:** validation beside bulk writers, whose runs of the two other designs passed a time limit that was set too tight, so the first table stands for it; the one-core server; and the poll of
`/proc/loadavg`, whose figures were lost from the same runs' output. The poll stays on its earlier gain of about 4% where servers share a machine.

## The slow reads

A trace of the one-core server (`perf record -e sched:sched_switch -e cpu-clock`) showed what had the core while a read waited:

| Cause | Held it for | Now |
|---|---|---|
| Sorts on blocking threads, one for each writer and tree, each kept until the kernel's next tick | 4 ms each, up to 19 ms in a row | They go through the bulk queue |
| Freeing an overlay | 10 to 16 ms | Freed in 64 pieces |
| A bulk request's first 16 ms, with its jobs, on the runtime's thread | 3 to 6 ms at a time | A large request starts as bulk work |
| The first touch of a 2 MiB page, which on this virtual machine is slow | 4 to 9 ms | **Remains**, while a fresh server's heap grows |

The 111 ms was not caught in a trace. `timings aztec` measures just after a restart, when all four coincide, so that is the likely cause.
Reading the code also showed that a fork with requests queued could run 128 of them without yielding; they now share a slice.

| p99 of a path read beside four bulk writers, three runs of 3 s | One core | Four cores |
|---|---|---|
| `92f24b0` | 13.8, 9.8, 6.4 ms | 5.8, 6.9, 6.1 ms |
| `0a6232e` | 3.0, 3.8, 2.5 ms | 2.2, 1.8, 1.2 ms |

**Wrong guess:** that a thread which yields is as good as absent. It still counts as load, so the kernel probably wakes two short
requests on one other core. `SCHED_IDLE` makes the core count as free.

**Not done:** lower priorities for folding and scrubbing, which were 5% of the CPU and which commits can wait for. Nor are forks of an
old tip put last to stop a late slot from delaying the next: a third of a slot's validators finish after its commit.

Slices are measured by the clock and not by counting hashes, since the portable kernel is six times slower than the vector one.

## Filling the lanes

Hashing goes a level at a time within one tree. A write of 27 transactions gives rows of 27 to 108 hashes, so only the top four
levels are narrower than the 16 lanes. Batching across trees and forks was built, and
[lost](trails.md#filling-lanes-across-trees-and-forks). Paths stop at the highest level that the tree's size reaches; the 14 or so single hashes from there to the root
are done only when a root is asked for.

## What deleting the idle-priority threads cost

Measured afterwards, on a quiet 32-core machine without IFMA, as 0.1.0 against `19e9d78`. Other changes lie between those two, so the cause is inferred.

| | 0.1.0 | After |
|---|---|---|
| p99 of a path read beside four bulk writers | 1.1, 1.3 ms | 2.3 ms |
| The same on one core | 1.4, 1.3 ms | 5.4, 10.9 ms |
| The default slot beside `bulk_forks=8`, five servers and the generator sharing the cores | not run | 2.1 times its time alone |
| The same on five separate machines | 5.0 s, and 4.3 to 5.6 alone | 6.0 s, and 4.6 to 6.7 alone |

So the worst insert got better and the typical read beside bulk work got worse. The kernel's idle class also made one server's bulk work give way to *other processes*, which no
scheduler inside a server can do. That matters where servers share a machine. The trade was made on the probe alone, and should be weighed again with these four rows.

## Bulk work on idle cores, without idle priority

**The cause.** With bulk work on the runtime, every worker thread always had a runnable task. So a read waited for a slice, and for any step that overran one, on whichever thread had
polled its socket, and no other thread was free to steal it. Between processes the kernel saw up to a thread a core of ordinary load from each server.

| Option | |
|---|---|
| Bring `SCHED_IDLE` back | Only reasoned. A thread that starves while it holds a lock or a job still stalls others, and an unprivileged process cannot raise it again |
| Rest in proportion to the time that other threads took from this core | Only reasoned. It needs no `/proc`, but leaves cores idle when the work that interrupts is light, as a network tunnel's is |
| **Ordinary threads that start a quantum only while the machine has an idle core, and yield after each slice** | Chosen. A job gives way only between slices, with no lock held |

Threads that only yield had lost before, at 1.62, because they all stayed runnable. Counting idle cores is what makes them absent. So that nothing starves, each connection keeps one thread on a full
machine, up to a quarter of the cores, and a thread that has given its core away keeps it for as long afterwards. Jobs that are queued when another fork begins to wait for them move to the front.

Three servers and the generator on one 8-core Zen 5, with 8 builders and 100 validators. Medians of three flat slots, one run each:

| | Slot alone, s | With `bulk_forks=2` | Times | Validation, times | Bulk writes done |
|---|---|---|---|---|---|
| 0.1.0, with idle priority | 2.59 | 3.28 | 1.26 | 1.34 | 29 |
| On the runtime (`e5ed015`) | 2.67 | 4.83 | 1.81 | 1.50 | 97 |
| **On idle cores** (`bc8feca`) | 2.95 | 3.22 | 1.09 | 1.15 | 30 |

The last row's slot alone was the slowest of the three, which flatters its ratio. Against the other two it is 1.2. `timings aztec --leaves 1000000` on a 4-core machine, where the three servers
and the writers' clients share all the cores, one run each:

| A path read beside four bulk writers, ms | p50 | p99 | One core: p50 | p99 |
|---|---|---|---|---|
| 0.1.0 | 0.24 | 4.7 | 0.38 | 3.9 |
| On the runtime | 0.38 | 7.4 | 0.83 | 16.7 |
| **On idle cores** | 0.20 | 2.6 | 0.43 | 4.2 |

**Known limit.** The kernel gives one count of runnable threads for the whole machine. A server that is confined to a few busy cores of an idle machine sees idle cores, and only its own count of
running requests and its yields then hold bulk work back.

On a quiet 32-core machine without IFMA, with five servers, 10 million leaves and the default workload, two runs of three flat slots. Other changes also lie between the two versions.

| | Slot, s | With `bulk_forks=8` | Times | Validation alone, s | With bulk writers | Bulk writes done |
|---|---|---|---|---|---|---|
| 0.1.0 | 5.56; 5.80 | 6.90; 7.07 | 1.24; 1.22 | 1.90; 1.98 | 2.15; 2.23 | 81; 67 |
| `74833d2` | 4.73; 4.96 | 5.64; 5.69 | 1.19; 1.15 | 1.72; 1.81 | 1.98; 1.96 | 64; 62 |

Validation alone had been 2.4 to 2.8 s there at `19e9d78`. The cause was not isolated: the scheduler, the staged reads, the generator and the way that validators meet a publication all changed together.

## Each older mechanism, alone

**Method.** The machines' speed drifts by a third within minutes, so separate runs cannot show a tenth. A build that was not committed switched one mechanism off according to the tip's number, so the
variants took turns slot by slot in one run, and the server logged each phase's wall and CPU time. One 8-core Zen 5 server with 40 million leaves, and a fifth of the default load, 6 builders and 80 validators,
from another machine 2.7 ms away. Medians of six slots at `8a11ed7`, which repeat to about 0.06 s and 0.3 s of CPU. The second phase includes publishing, the commit and folding.

| | Build, s | Its CPU | Validate, s | Its CPU | |
|---|---|---|---|---|---|
| As it was | 1.75 | 9.0 | 1.54 | 5.7 | |
| No poll of `/proc/loadavg` | 1.82 | 9.7 | 1.59 | 5.7 | **Kept.** It saves 4 to 8% of the builders' CPU, and bulk work now gives way by it |
| No optional work on idle cores | 2.03 | 7.8 | 1.60 | 5.7 | Kept: a seventh of the build's time, for as much CPU |
| Optional work only while half the cores are idle | 2.06 | 8.5 | 1.48 | 5.2 | No |
| A request's hashing never cut into pieces | 1.76 | 8.5 | 1.49 | 5.3 | Kept. Alone, a builder took 2.16 s without it and 2.08 with, and large writes need it |
| No early hashing of any kind | 1.79 | 7.9 | 1.65 | 5.8 | See below |
| No foreseeing of a follower's next point | 1.78 | 8.9 | 1.62 | 5.9 | Kept: 1.66 against 1.54 in a second run of eight slots |
| Slices of 1 ms | 1.79 | 9.2 | 1.61 | 5.4 | No gain |
| Early hashing as background work on the bulk threads | 1.78 | 9.3 | 1.48 | 5.3 | No gain |

A builder's own early hashing cost 14% of its CPU and gained no time with six builders on eight cores, and gained 0.2 s for one alone. Foreseeing points whether or not a core is idle took validation
from 1.54 to 1.46 s. Both have since been rebuilt in that direction, in `5266321`: early hashing does only the levels that later writes will not redo, and foreseeing no longer asks for an idle core.

Foreseeing was [measured again](publishing.md#validators-that-arrive-while-it-is-hashed) with the rule for hurried work, and so was [crowding](placement.md#near-against-even). Both stay.

**Not measured alone:** longer slices for work that others wait for, and the rule that makes a client on more than two cores bulk work. The first needs a full server and the second a greedy client.

## Long steps, one after another

Builders on an executor's view each hash a whole block at the same moment. With even shares they all end when the last does, and so does the proposer. The server cannot know which one that is,
but if they end in turn, a random one is done in little over half the time.

| Option | |
|---|---|
| Hash behind the execution | The execution is a fifth of the build or less, and the cores are full after it. Only reasoned |
| A lock or a first-come queue for large hashings | One that waits for a disk, or is huge, stalls the others. Only reasoned |
| Order by the client's clock plus the work that is left | A step that has waited starts its wait again after each quantum. A stream of new clients starved it in a model of the queue |
| **Order by a finish time that is fixed when the step starts, and by the clock once that is passed** | Kept. Shorter work still goes first, and a wrong estimate only brings back even shares |

One server with 9 to 18 million leaves and the generator on 8 cores of a busy Zen 5, with a fifth of `execution=transfers key_skew=1`: 6 builders and 80 validators, 13 slots on a clock of 1.4 s.
One binary did both, with the machine's count of idle cores ignored. Five pairs of runs, in ms:

| | Even shares | **In turn** |
|---|---|---|
| Build p50 | 522; 498; 519; 520; 587 | 342; 403; 386; 415; 470 |
| Validate p50 | 228; 416; 222; 238; 232 | 311; 517; 243; 276; 274 |
| Slot p50 | 756; 943; 746; 775; 837 | 674; 894; 604; 676; 727 |
| Worst slot | 833; 1,222; 961; 854; 990 | 761; 1,170; 858; 733; 776 |
| Slowest builder | 590; 758; 717; 586; 700 | 807; 918; 995; 786; 795 |

The builders that lose now run beside the validators and give way to them, so both take longer. A proposer that is last in turn gains nothing, so a long run's p99 should not change. With `pace=flat` the cores are
always full, and the slot did not change either. In a sixth pair the run in turn had one commit wait 29 s while the server logged nothing. The machine's disk was about full, which is the likely cause.
