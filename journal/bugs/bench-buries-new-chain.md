# `bench` did not ask on a real cluster at block 0

**Found by** an independent model tester, beside [a related bug](bench-buries-a-chain-on-loopback.md), whose file has more.

**How it showed.** It committed nine generated blocks on a cluster that `init` and `found` had just made.

**Cause.** Any chain without blocks passed for one that may be thrown away.

**Fix.** Block 0 passes only if it is seeded.

**Test.** `bench_asks_before_it_buries_a_new_chain`.

**Cost.** Such a run needs `--yes`.
