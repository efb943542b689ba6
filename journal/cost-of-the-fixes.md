# What the fixes of 0.3.0 cost the default slot

The fixes put a [gate](bugs/known-6-lag-outage.md) in front of each block, and a [second sync](bugs/override-drops-blocks-on-sound-disks.md) before each acknowledgement. We expected both to show in the commit.

`forkwood bench --set initial_leaves=1000000 --set pace=flat --set slots=5` ran three times on each release build, in turn, on an idle machine with 32 AMD EPYC cores. Each figure is a run's median.

| | 0.2.0 (e6a08f9) | c9f4e58, with both |
|---|---|---|
| Slot, ms | 3,518, 3,578, 3,560 | 3,563, 3,553, 3,487 |
| Commit, ms | 8.3, 8.9, 10.0 | 9.3, 14.0, 8.6 |
| Server CPU for a slot, s | 88.7, 89.6, 89.4 | 89.1, 89.5, 87.9 |

The ranges overlap, so no cost can be told here. The servers shared one machine and one quick disk: between zones, a commit pays one more round trip and one more sync. We did not measure that, or chains of many blocks a second,
where the gate is meant to cost.

## After the later fixes

Those had the voters [reserve room](bugs/known-3-disk-taken-by-another.md) for each block, and set `TCP_NOTSENT_LOWAT` on clients' sockets. The same command ran the same way, with `forkwood timings aztec --leaves 500000 --txs 1000 --repeats 1 --duration-ms 1500` for large responses.

| | 0.2.0 (e6a08f9) | 5248177 |
|---|---|---|
| Slot, ms | 3,245, 3,580, 3,506 | 3,438, 3,579, 3,553 |
| Commit, ms | 9.8, 10.1, 10.9 | 9.0, 13.1, 12.4 |
| Server CPU for a slot, s | 82.3, 90.2, 88.7 | 86.3, 89.5, 87.3 |
| Path reads with 8,192 in flight, thousands a second | 1,908, 1,757, 1,871 | 1,873, 1,860, 1,841 |

A commit may cost 2 ms more, but the ranges overlap and each figure is of five commits. Loopback says nothing of that socket option on a link with delay.

## After the last fixes

Those check a proposal's commit against the changes of members, watch every request for hung reads, and lower that socket option to 48 KiB. The first command ran the same way.

| | 0.2.0 (e6a08f9) | ccfd097 |
|---|---|---|
| Slot, ms | 3,638, 3,655, 3,548 | 3,642, 3,621, 3,534 |
| Commit, ms | 9.2, 8.6, 8.8 | 13.3, 10.7, 11.1 |
| Server CPU for a slot, s | 91.5, 90.5, 89.7 | 91.5, 90.9, 89.3 |

The slot is unchanged. The commit's ranges no longer overlap: it costs about 2 ms more, as the earlier runs had hinted.
