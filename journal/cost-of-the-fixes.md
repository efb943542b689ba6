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
