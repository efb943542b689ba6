# A client on a slow link was taken for a frozen one

**Found by** an independent model tester of the fix of [frozen-costs-healthy-forks](frozen-costs-healthy-forks.md), which caused it.

**How it showed.** While other readers queued for memory, a client that read 40 forks' responses at 300 kB/s without a pause lost up to all of them.

**Cause.** The kernel had taken 4 MiB of its responses. The ping waited behind those, and no one stream came far enough for a window update, so the server saw no sign of life for over 6 s.

**Fix.** A client's socket holds at most 48 KiB that are unsent (`TCP_NOTSENT_LOWAT`), and each time that a full one takes more counts as both life and movement.

**Test.** `a_link_so_slow_that_pings_and_window_updates_are_late_loses_no_fork` in `crates/server/tests/frozen.rs`.

**Cost.** A large response is written in more steps. That was not timed. A relay that buffers over 6 s of a link still hides its client.
