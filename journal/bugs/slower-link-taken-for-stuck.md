# At 14 kB/s a client that never stopped reading still lost its fork

**Found by** an independent model tester of the clients. It is what was left of [slow-link-taken-for-silent](slow-link-taken-for-silent.md).

**How it showed.** While 80 readers queued for memory, a client that read 400 kB responses at 14 kB/s lost its fork as one that takes nothing.

**Cause.** Its socket held 128 KiB that were unsent. They took 9 s to drain, with no write to show movement, and the ping waited behind them.

**Fix.** The socket holds 48 KiB, which take 4 s at 12 kB/s. That is the slowest link that [the limits](../../docs/reference/limits.md#one-request) allow for requests too.

**Test.** `a_slow_link_drains_what_is_unsent_in_time` in `crates/proto/src/wire/socket.rs`.

**Cost.** A large response on a full link is written in more steps. That was not timed. Below about 9 kB/s the same can still happen.
