# Making the memory budgets hold

This is the design of 0.1.0. Its pools gave way to [one account](one-account.md), and its way of charging queues stayed.

## The problem

No client may run a server out of memory. A review found that the default limits' worst cases came to more than the
machine, with only a check of the process's size behind them, and that several things were in no budget at all:

- Open checkpoints counted against their fork, but not against all forks together.
- The budget for all forks was checked before a write, so any number could begin while there was room.
- Requests waited inside `h2`. Its source shows that a frame of one byte holds about 256 bytes and a slice of the read
  buffer, and that large frames refill `data_frame_budget`, so that setting is no bound.
- Small responses that a client never acknowledged, and cached writes that a waiting request kept after their eviction.

With `memory_bytes` at 512 MiB, the greedy clients of `greedy_clients.rs` took the old code to 2,018 MiB with checkpoints
alone, where the test stops. The three other points come from reading, and were not measured on the old code.

## Options

Only the last was built. The others were ruled out by arithmetic or by reading.

| Option | Why not |
|---|---|
| Lower the counts until the worst cases fit | A fork's worst case was over 1 MiB and a connection's unbounded, which leaves no room for 4,000 validators |
| Stop reading a connection whose writes are blocked | It can deadlock with a client that does the same |
| Keep resetting stalled streams when the process is large | It acts after half a second, and not on memory that is not in a stream |
| **Take frames out of `h2` after each poll, and charge everything as it is used** | |

Each fork keeps 64 KiB of its own, so an ordinary request touches no shared counter and cannot be starved. The queues have
room for every fork's whole window, so a client that keeps to its window is pushed back and not reset.

## Measured

One 32-core machine at a load average of 50 to 120, development build, `memory_bytes` at 512 MiB. The peak while forks
were flooded with writes, after the budgets were fixed:

| Threads | Allocator | Peak |
|---|---|---|
| 32 | As shipped | 809 and 899 MiB |
| 32 | No huge pages | 471 MiB |
| 32 | No huge pages, and no delay before freeing | 323 MiB |
| 2 | As shipped | 326 MiB |
| 1 | As shipped | 273 MiB |

So right budgets were not enough: each thread's heap keeps 15 MiB or more. Changing the allocator's settings would touch every
server's speed, so `serve` instead runs at most one thread for 512 MiB, which leaves a server with 4 GiB a core as it was.

Old and new builds, run side by side twice with 60 validators, took 9.8 and 10.1 against 10.8 and 10.6 CPU seconds a slot.
That is 4 to 10% more, on a machine too busy to be sure of it. It was not measured with a release build.

With the new defaults, three servers that were each told of 7.6 GiB served 4,000 validators of one identity (2 builders,
200 transactions a block, 5 slots) with no fork lost and no run missed. The largest used 469 MB.

## Committers

A committer was trusted. By reading, it could fill memory with [headers and verdicts](chain-archive.md), with many commits of one shared fork, each a copy of its own,
and with large blocks, whose keys stay indexed for the whole window. Each now has a bound. Reverted writes stayed in a trail without counting against their identity;
a fork is now charged with what it undid, up to what its segments really hold.

Setting the commit budget aside would have cut either the largest block or the forks' budget to a third, so it shares their memory and looks at the process's size.
Peaks with `memory_bytes` at 512 MiB (`greedy_clients.rs`, dev profile):

| Load | Peak, MiB |
|---|---|
| 120 commits of one shared block, and blocks of 200,000 notes until one is refused | 376 to 380 |
| 21 commits, one of the largest size, on top of full budgets, if the large one needs its size to be free | 490 |
| The same if it needs twice its size (chosen) | 372 to 392 |
| Blocks of 100,000 notes until the window's budget refuses the 38th (run once) | 488 |

The last run took 6 minutes, probably because the server stood at the 90% above which it takes no forks. So small a server has little margin: the log's entries in memory do not shrink with M.
