# What is left in a message to a holder?

[An earlier pass](cheaper-messages.md) left a holder's message at 109 µs, 7.4 system calls and 1,664 bytes, against 32 µs, 3 calls and 552 bytes for a bare one. The path lay in four crates. Queries were postcard, inside a store's request, inside a peer's request, inside two layers of protobuf, and each message carried the cluster's name and founding.

**The path is now one crate and one encoding, and takes 3 system calls. A holder's CPU fell by only an eighth.** The larger gain was [in the disk's wake-ups](holders-and-their-disks.md).

## Method

Eight holders, two fork servers and 4 million leaves, with `builders=1 validators=14 key_skew=0.8` and TLS. Other work kept the machine's load at 50 to 90, so the same program took from 115 to 165 µs a message in different minutes. **So two clusters ran at once on the same four cores,** one for each program, and then swapped. Only the two figures of one run can be compared. CPU is each thread's `schedstat`, and messages are the holders' data segments in `ss`. The builds have no LTO. Neighbouring programs also differ by some other work on the fork servers.

## Where the time went

After the first step below, in percent of the threads' samples:

| | Holder | A fork server's `reads` |
|---|---|---|
| The kernel: sleeping and waking | 20 | 30 |
| The kernel: the rest | 11 | 14 |
| tokio, futures and clocks | 12 | 12 |
| TLS | 7 | 8 |
| Allocating and copying | 8 | 11 |
| The key index | 9 | |
| Records and paths | 11 | |
| Encoding and decoding | 2 | 1 |
| The rest | 20 | 24 |

No function outside the kernel had over 6%, and a third of the time was in functions with under 0.4% each. **A message runs on cold caches, so it costs by the code and the data that it touches.** The same shows in the build: the release program, before any change, was 15% cheaper than the first step without LTO and at `opt-level = 2`.

## Each step alone

µs a message, old → new, in each of two runs.

| Step | Holder | `reads` | The forks' threads, with all their other work |
|---|---|---|---|
| 1. One frame, one encoding, and no poll of what has not fired | 183 → 165; 147 → 130 | 38 → 42; 32 → 35 | 181 → 170; 161 → 147 |
| The same for large rounds, of 27 kB | 414 → 394; 380 → 371 | 60 → 58; 50 → 52 | |
| 2. The holder's look-up touches less | 138 → 141; 128 → 123 | | |
| The same for builders alone, 7 kB | 254 → 250; 270 → 263 | | |
| 3. Small connections have threads of their own | 146 → 148; 153 → 153 | 39 → 28; 41 → 29 | |

| | Before | After |
|---|---|---|
| System calls of the holder's answering threads, a message | 3.9, of which 0.7 `futex` | 3.2, of which 0.07 |
| Its context switches | 1.3 | 1.3 |
| Bytes to the holder | 610 | 500 |

The calls leave out `mincore` and `preadv2`, which both programs made 1.1 times a message just after a restart. The old program never showed 7.4 here. Its whole process made about 4.5, with the heartbeat that lists its files.

**Step 1.** A frame has a head of 13 bytes. The caller is introduced once, and checked at each message as before. A round encodes its queries into one buffer, from which each holder's frame is copied. A holder's `Line` keeps its connection for half a second, where each message used to look up an address under three locks. A request that need not wait is answered in the loop that read it. Timers and the watches for a revocation are behind `when_woken`. On dialled connections TLS reads through a buffer of 32 KiB, since rustls asks the kernel for 4 KiB at a time.

It made `reads` dearer, with 0.66 switches a message in place of 0.45. The cause was not found, and step 3 undid it.

**Step 2** reads the extents' folds without their locks, looks only at the indexes of trees that are asked about, and copies a path in place. **Wrong guess:** that locating each of a path's 12 records was much of its 10 µs. Two thirds of the samples in `want` are on the prefetch instructions, which probably wait for the TLB. A path touches about four mapped pages, and no code removes that.

**Step 3.** When two sockets of a shared runtime are ready at once, tokio wakes a second thread, which wakes a third. That costs more than a reply. A fork server now takes all small replies on one thread, and the store's other traffic has moved off it. A holder gives each small connection to one of up to four threads. That saved it no CPU, but it lets those threads [own their disk reads](holders-and-their-disks.md). The price is that two busy connections may share a thread while another is idle. Holders were 20% busy at the full peak.

## What stands between this and the floor

| Left | Why it stays |
|---|---|
| Waking, 20 to 30% | A bare message pays it too. Only fewer messages help |
| tokio, about 7% | A blocking thread for each connection would also save `epoll_wait`, but a message that waits for the disk would hold up the next. Not built |
| Cold code | Profile-guided layout, or huge pages for the program's text, are the things to try. Neither was |
| **The bytes of a reply, which did not shrink** | A read gets its leaf's whole group, 408 to 536 bytes for 32 to 101, since the group is the unit of checksums and of the asker's table. Sending one leaf would by arithmetic cut 40% of a default slot's bytes from holders. Each reader of a group would have to say which leaf it wants. Copying and the cipher are about 5% of the CPU, so it is worth doing only where packets are small. A write needs the whole group anyway |
| Sending 13 messages in a row | Each is a system call that also wakes the holder. They could only be shared among threads, each of which must be woken first |
| The hop from `reads` to the fork's thread | [Tried before](cheaper-messages.md#the-call), with no gain in time |

## Checks that came with it

- A reply's hits must be in order, must fill its records exactly, and must each have the length that its query implies. Its set of parts must be sorted. Before, only their bounds were checked.
- A bare connection breaks when the other kernel has taken nothing for a second (`TCP_USER_TIMEOUT`).
- `one_round.rs` runs each kind of read on a block and on a fork, for old, new and absent leaves. All took one round already.
- A server of 0.5.0 is no longer told the version on a bare connection, which simply breaks. Its gRPC calls are still refused by name.
