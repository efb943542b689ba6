# One pool for the tests

## Problem

`.ci/run` took 31 minutes on 32 cores. Six compilations ended before any test began. `cargo test` then ran 56 programs in turn, each for as long as its slowest test, and the Node.js suites came last.

All figures below are from a machine that other work kept at a load of 100 to 200, so only the CPU times mean much.

| Work | CPU-minutes |
|---|---|
| Building the tests, with the dependencies built | 46 |
| The 1,170 Rust tests, with the servers that they start | 83, of which 30 are the program's fault tests and 11 the Raft model |
| Clippy and the docs, from nothing | 9 |

So the tests were not short of cores: they mostly wait. In one pool of 24 slots they took 11.5 minutes at that load.

## Choices

| Question | Choice | Rejected |
|---|---|---|
| The runner | nextest, which `.ci/test` builds if it is missing | Falling back to `cargo test`: a fresh machine would run without the time limit, and in another way than CI |
| The program's 26 test programs | One. The fault tests stay apart, so that their place says what they need | |
| Lints and packaging | Beside the build, at the lowest priority. The build is a chain of six large crates, and leaves most cores idle | Eight cores of their own, which would be idle afterwards |
| Duplicate compilations | The check with the oldest Rust is skipped when that is the default. The hash's self test was built again, with other features, only to show its output, which nextest now does. The lints compile macros unoptimised | Installing only once: the packages and the git source can break apart |
| The size of each server's pools | Each test gets eight overlapping cores by affinity. That sizes tokio, rayon, the store, the demo's load and Node.js at once, with no setting in the product | A variable for each pool. Four cores, which a test's seven servers and its load would share with three other tests |
| Tests that judge by the clock | A cluster under load takes three slots, where it had two, and tests that only compute yield to it | Cores that nothing else may use: such a test averages under one core, in bursts of several |

The locks `CLUSTERS`, `ALONE` and `TURN` do nothing across processes. Slots and groups do their work under nextest, and they stay for `cargo test`. Ports were already reserved across processes. The servers' tests gave two neighbouring process ids one loopback address, which no longer happens.

## What failed

In that first run, `the_leader_stays_while_the_largest_block_…` was killed after ten minutes, at a load of 150 to 210, before its block had reached a log. Alone, at a load of about 130, it took 107 s.

## The socket's comparison with Aztec

`same-as-aztec.test.mjs` twice passed its 300 s under load, which Node.js applies to the whole file. The product had not become slower: on four cores of a busy machine, one run each, it took 78 s with an optimised 0.5.0 and 51 s with 0.6.0. One seed takes 7.6 s with the debug build and 6.9 s with the optimised one.

Its twenty random runs are chains of thousands of round trips. Aztec's server has 40% of their CPU, ours 45% and Node.js 15%. On a busy machine each hop waits for a core, so the file now runs eight at once and not four. Beside eight busy loops on those cores, eight runs then took 60 s and not 93. The limit and the requests are as they were.

It ran out of time once more, at a load of about 400, of which the Rust tests that began with it were the largest part. So that suite now runs after them, beside only the drill. That adds its time, about a minute on an idle machine, to the whole run. The limit is as it was. The new order was only tried with stand-ins for the steps.
