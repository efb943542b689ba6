# What does a builder's request wait for on shared hosts?

## The questions

Written before any machine was borrowed. A builder's time follows its machine's stolen time while most of its cores idle. One machine cannot say:

1. Is stolen time paid at each wake-up of a halted core, or while a core runs?
2. Does work that is fanned out to idle cores gain there what it gains on a quiet machine?
3. Which of the waits in a request would a poll remove, and for how much CPU?
4. What do the second copies' messages cost a builder whose packets go through a tunnel?

**The guess was that the chain costs its wake-ups in series, times the host's delay. It was wrong.** No poll gains anything, and one thread loses. What the trace found is in [hashing a write behind](a-write-behind.md).

## The hand-offs of one request

From reading the code. A builder's machine makes about 20,000 context switches a second, the switches of idle cores included.

| In series | From | To | How often |
|---|---|---|---|
| 1 | The client's thread | The server's thread that is in `epoll` | Once. The connection's task and the fork's follow on that thread |
| 2 | The request | The tunnel | For each of 26 messages |
| 3 | The holder's tunnel | Its `answers` thread | Once |
| 4 | The disk | That thread again | Once, if a page is cold |
| 5 | `answers` | The holder's tunnel | Once |
| 6 | The builder's tunnel | `reads` | For each reply |
| 7 | `reads` | A sleeping worker, which then wakes another in case there is more | For each reply that settles something |
| 8 | The request | A helper that hashes. Its result brings the request to the helper's thread | Four times or so, in 46% of requests |
| 9 | The worker | The client's thread | Once |

So seven or eight are in series, besides the interrupts of the two tunnels.

## Method

12 builders with servers of their own on four cores, and three copies of 13 two-core holders. The state had 125 million leaves, so **holders read no disk.** There were no validators, and slots followed each other.
The machines are virtual and on shared hosts, which stole 11 to 15% of the builders' time. They talk through tunnels that use their own cores. Their guests halt an idle core at once.

One optimised build without LTO had every variant, and all machines drew the same one every 0.4 s by their clocks. The server noted the steps of each request. A figure is the mean request times 296, in ms, and then the mean of the machines.
Each row has 5,000 to 10,000 requests in about 25 turns, and **differences under 100 are noise.** The runs were stopped before their audits.
The commit "Try switches on a builder's chain" has the code, and [`results/wake-ups/`](results/wake-ups/) the script and all the rows. That commit has the later changes too, which the letters `ELMT` switch off.

## What each gains alone

| Variant | A build | The three quietest machines | Cores that the server uses |
|---|---|---|---|
| As it was | 2,410 | 1,779 | 1.1 |
| A worker polls, and never sleeps | 2,395 | 1,782 | 1.75 |
| `reads` polls | 2,491 | 1,916 | 1.75 |
| The holders' `answers` poll | 2,339 | 1,689 | 1.1, and most of each holder's two |
| The client polls | **3,011** | 2,250 | 0.7, and the client 1.2 |
| All three on the builder's machine poll | **3,579** | 2,841 | 2.0, and the client 1.05 |
| No second copies | 2,438 | 1,685 | 0.85 |
| A request never yields | 2,300 | 1,694 | 1.1 |
| No optional work, so no scouts and no helpers | **3,026** | 2,374 | 0.85 |
| Scouts, but all hashing on the request's thread | 2,478 | 1,857 | 1.0 |
| **The machine's count of idle cores is ignored** | **2,251** | **1,598** | 1.05 |
| The same, and no core of the builder ever halts | 2,464 | 1,892 | 3.1 |
| The same, and nor does a holder's | 2,528 | 1,961 | 3.1 |

Cores were kept from halting by a thread of idle priority on each. That is the most that any poll could gain, since it serves the tunnel and the client too. It took the stolen time from 13% to 7.5, and gained no time.
A later run repeated three rows: 2,396 as it was, 2,315 with the count ignored, and 2,412 with no core halting.

These two needed a restart, so the hosts' drift is in them. The round, which they hardly change, shows it:

| Run | A build | Of that, waiting for replies | The rest |
|---|---|---|---|
| As it was, before and after | 2,410; 2,396 | 1,395; 1,393 | 1,015; 1,003 |
| Workers read the holders' sockets, with no `reads` thread | 2,532 | 1,507 | 1,025 |
| One thread does everything | 3,276 | 2,067 | 1,209 |
| And it polls | 3,239 | 1,976 | 1,263 |
| And so do the client and the holders | 3,307 | 1,947 | 1,360 |

One thread's wait for replies includes those that lay unread while it hashed.

## Why

- **A wake-up is cheap even there.** From the last reply to the request takes 62 µs at the median on the quiet machines and 101 on the four worst, or 33 and 66 ms a build at the mean. Polling halves it.
- **Stolen time is paid mostly on the way out and back.** The first of 26 replies takes 1.5 ms on the quiet machines and 2.9 on the worst, and the last needed one 1.7 and 3.0 more. It is the same with every core awake, so it is the host's or the tunnel's. A second copy cannot help with one's own machine.
- **Work fanned out does gain.** No optional work took 3,026 ms, scouts on one thread 2,478, and with helpers 2,251. A poll loses because it is a runnable thread, and the server then took its machine for full. So would any client that computes beside its server.
- **Second copies pay for themselves, and no more.** They take the round from 3.95 to 3.56 ms on the quiet machines and from 7.1 to 6.5 on the worst, for a quarter of a core. But replies that lie far apart give the hashing time, and the build came out the same, or on the quiet machines a little quicker without them.
