# An independent check of look-ahead, digests, placement and windows

An independent model tester, which wrote none of them, read these features at 068c0757 for ways to break their promises.

## What it found

[A TypeScript view that forgot its sealed writes](bugs/load-undoes-a-sealed-write.md), [a stale list of servers](bugs/list-from-a-cut-off-server.md), and that a holder's status left out `revoked`.
It also fixed the [rebuild after a raw match](bugs/raw-match-fails-its-rebuild.md).

## What held

| Feature | How it was checked |
|---|---|
| Digests, key lists and views that open late, in TypeScript | Random scripts on a view against a plain fork, with most calls not awaited. They had loads, seals, checkpoints, inserts and cut connections, beside a builder that published the same or nearly the same block. 599 scripts on a spread base gave no wrong answer. On the old client, 1 of 720 met the bug above, so the search is weak for such races |
| The same in Rust | Read only |
| Look-ahead, the choice among copies and second asks | Ten pipelines of 240 ops on three holders, one of which was paused or killed each time, gave a whole base's answers. `chaos --seed 4242 --holders 6` with slow, paused and rolled-back servers broke no promise in 708,428 answers. No counter was read to show that a second copy was asked |
| Placement, probes and local servers | Read only |
| Windows that grow | Those pipelines came from 60 ms away, and five cuts lost no fork. A window that narrows can leave a stream below zero with no update due. The locked h2, 0.4.21, sends one then |

## Thousands of repairs are no loop

The counter counts records, and one lost file has thousands. In both runs the logs' lines add up to the count, and no piece is repaired twice. The metric's help now says so.

| Run, of 90 s | `repairs` | The log of that server |
|---|---|---|
| `--seed 11 --late-holders 4 --voters 3 --txs-per-block 12` | 5,240 | Two stripes of 2,615 and 2,625 records, after `1.leaves` was deleted |
| `--seed 91731 --parts 1 --holders 0` | 926 | Three stripes of 431, 383 and 112 records, after an older `1.leaves` was put back |

## The planted bug that chaos missed

The patch that b3d01f48 removed makes a reader believe a holder that is behind. With it, `extents::reads::a_lost_copy_stops_nothing_…` fails on a wrong answer, so the suite did catch it.
`a_holder_that_lacks_blocks_whose_layers_are_gone_is_not_believed` now does too, and also has that holder as the only copy. Chaos still misses it.

## Four changed tests

| Commit | Test | Verdict |
|---|---|---|
| 068c0757 | `hung_reads` | As strict. Only the last test makes its pages cold more than once, and it writes nothing to the base in between. It still fails if it meets too few cold pages |
| 1eb8a13c | `founders_that_have_yet_to_give_way…` | As strict. The 14 s in which no later voter may stop are unchanged, and so are the last assertions. The old order raced the seventh voter's start, and asserted nothing of the tie that it could meet |
| 4b6f88db | TypeScript's `and through the death of its servers` | As strict. Only the reference fork's parent is published. The view's servers die as before |
| 988bd6be | `growing::on_real_hosts…` | **Weaker, and restored.** It looked only at the holders' files, and no longer at what the three running servers refuse. The old assertion could not pass, since holders did not report that. They do now, and the test checks both |
