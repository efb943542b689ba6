# What the fixes of 0.5.0 cost the slot

## The question

Several fixes lie on the slot's path. A commit copies its steps once more, and a proposal's steps get a digest. A block's order is written before its layer. A view's publish is a request of its own, and its first read of a key stores that key. Each write to the disk takes a read lock.

## Method

Release builds of fb0c3737 (0.4.0) and d4702cd7 ran in turn, three times each, on an idle machine with 32 AMD EPYC cores and no IFMA. Each run made new clusters:

```sh
forkwood cluster up --dir c --voters 3 --leaves 1000000 --history-blocks 4    # spread: --holders 6 --copies 3
forkwood bench --cluster c/client.toml --json \
  --set={pace=flat,hold_share=0,history_depth=2,finalize_lag=2,slots=3,seed=91}    # views: --set={execution=transfers,key_skew=1}
```

No answer was wrong, of 293,000 that each run checked. The cells are the three runs' medians in ms, and then the worst of all slots.

| | 0.4.0 | With the fixes |
|---|---|---|
| Default slot, whole | 4,010, 3,622, 3,644; 4,061 | 4,056, 3,743, 3,580; 4,136 |
| Its commit | 11, 8, 9; 12 | 13, 11, 10; 15 |
| Skewed transfers on views, whole | 1,822, 2,144, 1,388; 2,369 | 1,716, 1,385, 1,678; 2,158 |
| Their commit | 13, 18, 12; 18 | 13, 11, 11; 26 |
| The same, spread | 2,582, 2,347, 2,413; 2,718 | 2,275, 2,194, 2,098; 2,359 |
| Their commit | 17, 14, 12; 20 | 18, 13, 13; 27 |

## Result

No slot became slower by more than the runs differ. The default commit took 1 to 3 ms longer in every pair, and the worst commits 3 to 8 ms longer. The spread slots were faster in every pair, and we do not know why.

Not timed: later commits, among them the checks of certificates; the Python and TypeScript clients; and the log entry that each Aztec sync now waits for.

## With the fixes of the outages

Further work on the slot's path: readers of different identities share only published work, each append and its reply take a lock, a read index carries a digest, and each short slice of work reads the clock. We ran fb0c3737 against f412c471 in the same way, with `seed=92`. Every client had its own identity, and no answer was wrong.

| | 0.4.0 | With the fixes |
|---|---|---|
| Default slot, whole | 3,788, 3,562, 3,601; 4,044 | 3,636, 3,526, 3,691; 3,802 |
| Its commit | 11, 11, 10; 14 | 11, 10, 9; 12 |
| Skewed transfers on views, whole | 1,859, 1,702, 1,550; 1,875 | 1,522, 1,733, 1,424; 2,596 |
| Their commit | 11, 17, 12; 17 | 13, 12, 11; 19 |
| The same, spread | 2,302, 1,852, 2,138; 2,634 | 2,166, 2,185, 2,203; 2,526 |
| Their commit | 13, 13, 18; 20 | 12, 10, 15; 28 |

The medians differ by less than the runs do, and the CPU of a whole run by 0.6%. The worst slot on whole views was slower in all three pairs, by 80 to 720 ms, and we did not trace that. All these blocks were published: [one that is not](readers-secrets.md#cost) is now hashed once for each validator's identity, which we did not time.

## With the second round of a commit

Each commit now has [one more round trip and sync](chosen-entries.md). A publish tells every server, and large rounds to holders give way to small ones. We ran fb0c3737 against 553a66a7 in the same way, with `seed=93`, and no answer was wrong. The host was busy during 0.4.0's first run.

| | 0.4.0 | With the fixes |
|---|---|---|
| Default slot, whole | 4,495, 3,710, 3,790; 5,597 | 4,048, 3,753, 3,786; 4,068 |
| Its commit | 14, 9, 11; 16 | 13, 11, 12; 16 |
| Skewed transfers on views, whole | 1,693, 1,797, 1,138; 2,193 | 1,154, 1,302, 1,818; 2,311 |
| Their commit | 14, 24, 14; 34 | 17, 16, 16; 25 |
| The same, spread | 2,506, 2,349, 2,403; 2,614 | 2,213, 2,201, 2,297; 2,593 |
| Their commit | 11, 21, 14; 22 | 16, 13, 16; 22 |

The median commit takes 1 to 2 ms longer, and a whole run 0.6% more CPU. Both are less than the runs differ by. All voters shared one machine with a fast disk, so this is the least that the second round can cost. Between zones it adds their round trip and a sync.
