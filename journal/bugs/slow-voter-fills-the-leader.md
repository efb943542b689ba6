# One slow voter filled the leader's disk

**Found by** an independent model tester.

**How it showed.** With `log_keep_bytes` at 4 MiB and one voter's syncs at 3 s, the leader's log reached 390 MiB of a 400 MiB disk, and commits were refused.

**Cause.** Raft puts off a whole purge while any of its entries is still to be sent on a stream that works. A slow voter's stream never fails, and a hung one's only after 120 s.

**Fix.** Such a voter holds the log no further than a follower or a copy may: 2 GiB beyond `log_keep_bytes`, or half of the spare room. Past that its append fails, even one that is under way, and it skips those entries.

**Not chosen.** To fail it at `log_keep_bytes` itself would send a sound voter to a copy of the state whenever it was last to get an entry larger than that.

**Cost.** A voter that stays too slow copies the state again and again.

**Test.** `a_voter_whose_log_is_slow_…` and `a_voter_whose_log_hangs_…` in `crates/replica/tests/cluster/slow_voters.rs`.
