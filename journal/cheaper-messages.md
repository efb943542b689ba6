# What does a message to a holder cost, and when should it leave?

At the full peak, five voters with 24 holders took 1.5 to 1.9 times the CPU of five voters with whole bases. The target was 1.35. A message and its reply cost 95 µs, against 22 for bare ones.

## Where the time went

A profile of the spread cluster, with 3 builders and 60 validators, on a machine with a load of 100. In seconds for six slots, which had 112,000 rounds and about 400,000 messages:

| The holders | 45 | The fork servers' `reads` threads | 24 |
|---|---|---|---|
| Searching and copying records | 15.6 | Writing to the socket, with TLS | 5.0 |
| Decoding queries and encoding replies | 3.7 | Reading from it | 4.0 |
| Sockets and TLS | 9.6 | A call's task, timer, channels and copies | 5.5 |
| Frames, futures and timers | 5.3 | Decoding and filing replies | 3.2 |
| Sleeping and waking | 4.5 | Sleeping and waking | 2.1 |
| Heartbeats | 1.4 | | |

The forks' own threads spent 5 s more on their rounds. **Nothing stands out, since every step runs on cold caches:** a holder sleeps between any two messages. So there were two ways: fewer messages, and less code in each.

## What changed

| Change | Commit | In place of |
|---|---|---|
| All holders' small messages leave on one beat | `f3b212fd` | Two in flight to each holder, half a round trip apart, each holder in its own phase |
| The asking thread writes the message, and the connection's task runs a closure with the reply. One timer serves a connection | `e5a5a2e2` | A task, two channels, three timers and two changes of thread for each message |
| Keys and records are runs of bytes, in buffers of the right size | `34b37f16` | A key as 32 numbers, and buffers that grew by doubling |
| A filter for each segment of the key index | `e5892ac8` | A search of three levels for every key |
| A heartbeat lists the files once | `89081ffa` | Three listings |

The runs below had a quiet machine of 32 cores without IFMA, builds without LTO, `pace=flat` and `key_skew=0.7`. The variants were switched in one build, and each figure is one run. No answer was wrong.

**The full peak,** with 8 million leaves and three slots, before any holder folds. CPU is in seconds a slot:

| | All servers | Holders | `reads` threads | Holders' wake-ups a slot | Validate, s |
|---|---|---|---|---|---|
| Whole bases | 125; 131 | | | | 1.70; 1.83 |
| Spread, before | 187 | 30.6 | 19.3 | 169,000 | 2.95 |
| All but the closure: each message still has a task | 173 | 23.7 | 16.3 | 153,000 | 2.81 |
| **All** | **172; 172** | 23.7; 22.1 | 10.7; 10.1 | 139,000 | 2.79; 2.73 |
| All, with beats 2 ms apart | 172 | 21.7 | 10.1 | 126,000 | 2.82 |
| All, with the connections on the forks' runtime | 169 | 21.4 | | 132,000 | 2.64 |

**With a delay.** One fork server of four cores had a builder and 17 validators, and 13 holders had a core each. A delay line made every round trip 2.7 ms, the clients' too. Times are for a chain of 298 requests, in ms:

| | The builder's rounds and look-ups | A validator waits to leave | Validate | Holders' wake-ups a slot |
|---|---|---|---|---|
| Before | 1,357; 1,358 | 577; 568 | 2,709; 2,657 | 21,000 |
| All but the closure | 1,294 | 315 | 2,529 | 23,400 |
| **All** | **1,286; 1,253** | **336; 335** | **2,474; 2,462** | 24,000 |
| All, with beats a quarter of a round trip apart | 1,282 | 181 | 2,313 | 34,400 |
| All, with the connections on the forks' runtime | 1,298 | 347 | 2,455 | 23,800 |

The builder's 296 round trips alone are 800 ms, and each round waits for the latest of 13 delays.

**The target is missed.** The runs above end before the first fold, and gave 1.34. With a full window and eight slots, three runs in turn gave [1.41 to 1.46](figures-before-0.4.0.md#the-cost-of-spreading), against 1.56 to 1.61 before. Those builds also differ by other
work on publishing. Of the 52 s that spreading still adds to a slot, the holders take about 32, folds included, and the `reads` threads 10. Quicker hashing makes the ratio worse: with IFMA, a fifth of the load and a machine at a load of 130 to 390, one run each gave
1.96, against 2.22 before.

## The beat

A round needs all its holders. With a phase for each, it waited for the latest of them, which was 0.7 of a round trip. On one beat it waits 0.4, for 14% more messages.

| Option | Verdict |
|---|---|
| Each holder's queue leaves on the timer's next millisecond | The prototype. It gained 7 to 8% for half as many messages again |
| **Rounds wait in one list, and leave half a round trip after the last** | Kept. A new round or a reply sets it off, and the timer is only there for when neither comes |
| A quarter of a round trip | 6% quicker to validate, for 43% more messages. Not taken, since [more packets slowed the servers](slow-holders.md) on separate machines. It is the first thing to try where packets are cheap |
| Beats at least 2 ms apart | No gain in CPU |

The last three rounds to leave must all be open before one waits. So two or three builders on a server never wait, and rounds that hang do not hold up a client whose own are answered.

The beat follows a mean over all holders' round trips. So a very slow holder that still replies lengthens a busy server's next few beats. That was not measured, and a median would cure it.

**Wrong guess:** that a least gap of 1 ms would halve the messages on loopback. They fell by 18%. Thirty builders that hardly ever meet send up to 63,000 of the 139,000, and no batching removes those.

## The call

The closure saves 5.9 s on the `reads` threads, of which 4 come back on the forks' threads, since those now write. It takes about 0.1 ms off a lone builder's round, which is near the noise.
**Wrong guess:** that the hops between threads were much of a round. The 13 writes take 0.2 ms wherever they are made.

Moving the connections to the forks' runtime would save the last change of thread, and 2% of the CPU. It was not taken. Heartbeats use the same connections, and a fork's thread can block on a mapped page.
A server with both roles still answers on its `replica` runtime, and asks itself in a task.

A holder already answered a warm read on the thread that received it. **Its message is still far from the floor:** about 165 µs with its searches and records on the saturated machine, against 180 before. What is left is spread over the kernel,
TLS and some thirty small steps, each with its cache misses.

## The filter

| Option | Verdict |
|---|---|
| One bitmap for an index, whose bits are only ever set | The prototype. Gaps shrink as the tree grows, so it goes stale. It must be rebuilt and resized beside folds, and a missed bit is a wrong answer |
| A Bloom filter | It cannot say whether a key falls in some leaf's gap, and entries have only a prefix of their key |
| **A bitmap for each segment** | Kept. A segment never changes, so nothing can race with it, and merges resize it. A segment without one is simply searched |

A key passes if any level's filter has it, and is then searched in all three, since an upper level may shorten a lower one's reach. So the small upper levels get 64 and 32 bits an entry, and the bottom one 8. That is 1.2 bytes a leaf
at 150 million leaves. The `repair` thread makes what is missing twice a second, which is the one way for a start, a fold and a rebuilt index.

| Skewed transfers at the full peak, CPU in s a slot | All servers | Holders |
|---|---|---|
| Whole bases | 59 | |
| Spread, before | 87 | 13.1 |
| All but the filter | 79 | 11.6 |
| All | 81 | 9.4 |

It saves a fifth of the holders' CPU, which is less than the total's noise. **The prototype's 83% does not carry over:** keys now go only to the holders of their tree, which are three in a copy of eight. It grows with the width.

**Many extents on a holder.** A holder has one index for each tree, so a key is not searched once for each extent. Only a message's look at each extent's fold grows, and the heartbeat. Two holders with the same leaves and requests took 2.05 s
with 7 extents between them, 2.3 s with 49, when they also got a fifth more keys, and 3.7 to 4.2 s with 358. That was left as it is.

## A holder with one core

**Its folds held up its reads.** A thread that wakes beside a busy one may wait for the kernel's next tick. With 13 holders that fold at once, a few such waits in a hundred make many rounds late. A small program woke 1,500 times on one core
of a shared machine. This is its quietest run, and short turns beat the plain case in all five:

| Lateness, µs | Mean | p99 |
|---|---|---|
| Alone | 32 | 124 |
| Beside a busy thread | 123 | 3,751 |
| The busy one at `nice` 10 | 76 | 4,026 |
| The busy one yields every 200 µs | 67 | 214 |
| **The waking one asks for turns of 100 µs** | **21** | **147** |

Giving the busy thread turns of 10 ms gained nothing in three other runs. Short turns change no thread's share, so they have none of the [faults of a low priority](scheduling.md).

In the layout with a delay, and a busy loop on every holder's core, the builder's messages were in flight for 1,218 and 1,183 ms with the usual turns, and for 1,006 and 1,014 with short ones. With no loop it was 960. The slot's time did not show it above the noise.
Short turns for a fork server's `reads` threads moved time from flight to other waits at the full peak, and gained nothing.

**Its index was not locked.** A server below 12 GiB locked nothing, so as to keep its memory for forks, and so never read past the page cache either. A holder has no forks. Each page of a 2 GB index is wanted too seldom to stay cached
beside 14 GB of leaves, so it now locks them. [The rehearsals](rehearsals.md) measured that.
