# The checker took an earlier run's blocks for this run's

**Found by** CI, where `bench_runs::a_recorded_run_passes_the_checker…` failed once.

**How it showed.** That run's history was not kept. But a second `bench --set ahead=2 --record` on one cluster gave "became both block 9 and 19" in 6 tries of 6, and the test's third run can meet the same by chance.

**Cause.** A block's metadata has its attempt's label, and each run counts labels from zero. The check of attempts looks only at blocks after the history's start; that of proposals looked at all.

**Fix.** It starts there too. Our first guess was the checker's excuses for a publish, which had just been tightened.

**Test.** That test now makes the run twice. **Cost.** None.
