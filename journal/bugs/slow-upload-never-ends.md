# A large write on a slow link was sent again without end

**Found by** an independent model tester of the Rust client. A write of 6.4 MB at 250 kB/s had neither an answer nor an error after 90 s.

**Cause.** A server breaks off a request that takes over 10 s and a second a megabyte, since others wait for its memory. The client resumed and began again, with no bound, and each resume renewed the lease.

**Fix.** Ops share a request only up to 1 MiB, which arrives in time at 128 kB/s, so a submit of many ops and a view's writes get through. A single op cannot be cut, since a write is atomic. Its fork is lost, with
the reason, at the fourth break with no answer in between, if 30 s have passed since the first. The 30 s keep a burst of resets from ending a fork.

**Tests.** "many writes cross a slow link" and "a write that its link is too slow for fails" in `crates/client/tests/call-rules.txt`.

**Cost.** Such a write fails, after about a minute, where it could have arrived. The 30 s also end a fork on a link of 8 kB/s, whose pings wait for longer than the client allows. At 12 and 16 kB/s, writes of 64 to 320 kB arrived.

**Considered.** Letting the server wait for as long as bytes come. A slow client would then hold the memory for uploads at will.
