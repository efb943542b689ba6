# The TypeScript client's transport

**Problem.** The client must notice a dead server within a second, resume forks on a new connection,
and not take its own blocked event loop for a dead server. Rollup nodes block theirs often.

**`@grpc/grpc-js`** was installed first, and dropped after reading its transport, without building on
it. Its keep-alive is a wall-clock timer that drops the connection when it fires, and it has one
setting for both the stream's window and the connection's, where the server's resume rule needs a
small stream window. `@connectrpc/connect-node` needs Node.js 22.

**Chosen: `node:http2`** with generated message code. The gRPC framing is one small file, and silence
is counted in ticks of the client's own timer, as in the Rust client.

## What went wrong

- I guessed that a wide stream window (4 MiB) was harmless, since every stream is read at once.
  Reading the server showed that it forgets responses once 256 KiB more have been sent, so a resume
  could have failed. The window is now 256 KiB.
- The test that cuts the connection 30 times during pipelined writes failed in 5 of 22 repeats on a
  loaded machine: twice with a segmentation fault in Node.js 20.20, three times with a response
  that fitted no request. In the one that I printed, it was the last response again, which the
  sequence numbers caught. A core dump showed `Http2Session::ConsumeHTTP2Data`, called from a TLS
  write's completion, handing a stream a buffer that was gone. My reading is that the parser is
  re-entered when a write fails during a read. Giving `node:http2` a plain `Duplex` in place of the
  TLS socket takes that native path away: 0 failures in 64 runs.
- That change also lost `TCP_NODELAY`, which `node:http2` had been setting, and which `tls.connect`
  did not take as an option. Only the benchmark showed it: 2,000 paths, 64 at a time, took 893 ms,
  and 48 ms once it was set again.

## What comparing with Aztec found

- Aztec's `sortedNewLeaves` holds each leaf followed by its position and the whole list, because it
  calls `.map(serializeToBuffer)` on a variadic function. The adapter gives the leaves. That slip
  is quadratic in the batch, so it is part of Aztec's time to build a block through this interface.
- Aztec unwinds down to the finalized block before it refuses to go further.
- The adapter first accepted a `ledgerline` cluster, because that profile's archive also starts with
  the hash of its own empty header. It now checks the trees' heights too.
