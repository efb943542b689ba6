# Carrying forks over gRPC

## The problem

A slot is about 127,000 requests of one write and ten reads, on 430 connections. The same calls must also take a
128 MiB write, and no client may run a server out of memory or hold up another's fork.

## Choices

**`Fork` and `Read` run straight on `h2`; the other calls use tonic's generated service.** This came from reading
tonic 0.14's decoder, not from a race between two builds. It reserves and fills a message as soon as it has seen the
length, with no place to wait for a budget in between, and it keeps that buffer for the stream's life. On the client,
noticing a frozen server needs the pings and the socket's byte count, which tonic's channel hides. The price is about 100
lines of framing and a bridge to tonic. Tests drive the server with generated tonic stubs to show that it is still gRPC.

**Ops and answers are encoded by hand.** Generated code turns each 2-byte empty op into a struct before any limit can be
checked, and would copy every path twice. Seeded tests send random ops and answers through both encodings, and fuzz ours.

**One task a fork, which outlives its streams.** Running ops inside the response stream would save a task, but a broken
connection would then cancel a write half way.

**Old responses are kept, not recomputed.** A read cannot be run again once a later write has run. Flow control bounds
what can be in flight, so the server keeps the last 384 KiB and clients need not acknowledge anything.

**A frozen fork that refuses a write ends once its commit is settled.** Letting it thaw would run ops behind a shed write.

## Measured

One 32-core machine shared with other builds, at a load average of 70 to 100, so only shares are worth much. Three servers,
TLS, 400 validators and one builder. The servers' CPU by symbol:

| Store | Kernel | TLS | Allocator and copies | h2 and task wrappers | Our server and codec | tokio | Other |
|---|---|---|---|---|---|---|---|
| 45% | 17% | 9% | 9% | 5% | 4% | 3% | 7% |

A server stopped with SIGSTOP was reported as `fork_not_found` after 903 to 905 ms in five tries; a killed one after 8 ms.

## The cost of a request

Counted with `perf stat` on a server with 200 validators: a write and its ten reads come in one `recv` and leave in one `writev`, on
one thread, with a futex call for every 19 requests. The kernel was 14% of the CPU, and
HTTP/2, TLS, tokio, the codec and the server together 13%. So there was no round trip or hand-off to remove from a validator's request.

A single read at a block cost more. Its headers, its answer and its trailers were flushed apart, and it had a task of its own. It now
runs on its connection's task, and a connection flushes once a poll. With 100 history readers, half of which read that way, writes
fell from 1.6 to 1.0 a read, and the CPU from 90 to 69 µs a read in one pair of runs and from 74 to 63 µs in another. Nearly 40% of
the rest is the kernel, which wakes a sleeping thread and sends a packet for each. Only a client that batches its reads can save that.

Allocation was 10% of the CPU, a third of it in the function that takes a block off a free list. jemalloc, and a last-in-first-out cache in front of
mimalloc, each brought it to 7.5%, with no change in the total that stood out from the noise. Neither was kept. jemalloc held
360 MB where mimalloc held 460.

## What went wrong

- Seven of TLS's nine points were handshakes: the certificate library's default curve was P-384. Certificates now use P-256.
- Wrapping each task in a cancellation token cost about 1%, in a lock taken on every poll. Tasks are now aborted instead.
- The first message budget deadlocked in its test. A fork kept a large response, and so its memory, for a resume, while it
  waited for request memory that another fork held while waiting for response memory. A fork now lets go before it waits.
- The fault harness found that a write pipelined ahead of a winning commit was reported lost when its reply was dropped,
  though the block held it. A commit now waits for the answers before it.
