# `bench` did not ask before it wrote to a real chain on loopback

**Found by** an independent model tester who read the manual.

**How it showed.** Through a tunnel, or on a real cluster of one machine, `bench` committed and finalized generated blocks with no question.

**Cause.** A loopback address passed for a cluster that may be thrown away.

**Fix.** Only a cluster that `cluster up` made passes: the client's config lies in its directory, and names its first server.

**Its sibling.** A cluster that `init` and `found` had just made passed too, though a real chain begins so (`bench-buries-new-chain`). Block 0 now passes only if it is seeded, as `bench_asks_before_it_buries_a_new_chain` shows.

**Test.** `cli::sparing::bench_asks_before_it_buries_an_imported_state_…`, which had avoided the loopback address and now uses it.

**Cost.** A script that runs `bench` on such a cluster needs `--yes`.
