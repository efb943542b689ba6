# `faults::pruning_outlasts…` failed once under load

It is not explained, and has not come back.

**Found by** a run of the suite on a busy machine, before 0.2.0. Neither its message nor its logs were kept.

**What was tried.** It passed 23 of 23 runs on 32 cores at a load of 70 to 270, ten of them with 15 ms added to each sync. We also read each of its waits for a race:

| Wait | Could it fail on a sound cluster? |
|---|---|
| At most 24 files in `layers/` | No. A window of 3 keeps at most 3 dropped blocks, forks end after the lease of 2 s, and staged layers after 12 s. The test waits 60 s |
| Another rewind wins | It could, when commits on a slow machine won every race. Since 6cf5105f the load lets a rewind through after several have lost. We cannot tell whether the failure was before that |
| More blocks, after kills of all voters | Only if a restart stalls for 60 s. Several such stalls have been fixed since, such as [two-lagging-voters-wait-for-each-other](two-lagging-voters-wait-for-each-other.md) |

The test prints the directory of its logs and its history, and keeps that if it fails.
