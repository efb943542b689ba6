# What did the last features cost the slot?

The store was split into crates, the log began to list proposals, and squashes, branches and the wallets' calls were added. None was meant to change the slot.


## Old against new

`a0824fd9` (old) and `e80b95a9` (new) ran in turn, three times each, old first, with the commands of
[the manual's slot](../docs/performance.md#the-slot), on 32 cores of an AMD EPYC without IFMA. These are all the runs. The default has no key
skew, on a whole state or a spread one.

| | | Slot p50, ms | Worst slot, ms | Build p50, ms | Validate p50, ms | Commit p50, ms | Server CPU, s a slot | Longest read, ms | Largest server, MB |
|---|---|---|---|---|---|---|---|---|---|
| Default | Old | 4458; 4772; 4248 | 4521; 4850; 4284 | 2877; 3068; 2709 | 1621; 1689; 1477 | 16; 15; 14 | 116.6; 124.1; 108.9 | 234; 453; 330 | 2728; 2763; 2734 |
| | New | 4439; 4856; 4547 | 4779; 4995; 4562 | 2817; 3098; 2981 | 1702; 1753; 1566 | 14; 13; 13 | 118.9; 129.2; 118.6 | 426; 598; 362 | 2928; 2811; 2864 |
| Transfers | Old | 1942; 1849; 1814 | 2489; 2124; 2117 | 1437; 1374; 1265 | 504; 422; 492 | 22; 14; 20 | 55.2; 53.3; 52.9 | 520; 446; 449 | 3637; 3645; 3913 |
| | New | 1897; 2029; 1898 | 2200; 2260; 2421 | 1366; 1532; 1393 | 503; 440; 505 | 21; 15; 25 | 55.4; 57.6; 55.6 | 408; 440; 453 | 3678; 3788; 3837 |
| `ahead=2` | Old | 2162; 1977; 1971 | 2306; 2228; 2018 | 1924; 1716; 1725 | 238; 247; 231 | 21; 19; 22 | 59.4; 55.8; 52.3 | 270; 227; 217 | 3870; 3958; 3927 |
| | New | 2007; 2235; 1982 | 2132; 2486; 2164 | 1777; 2045; 1739 | 220; 261; 195 | 21; 18; 20 | 54.9; 61.4; 55.0 | 202; 242; 214 | 3979; 4086; 3973 |
| 24 holders | Old | 6790; 6513; 6713 | 6803; 6627; 6733 | 3869; 3867; 3823 | 2934; 2705; 2783 | 13; 15; 13 | 173.7; 167.6; 171.8 | 301; 291; 469 | 2687; 2652; 2592 |
| | New | 6607; 6517; 6749 | 6792; 6614; 6824 | 3780; 3783; 3992 | 2827; 2730; 2798 | 13; 15; 14 | 172.1; 166.9; 174.0 | 262; 268; 281 | 2826; 2717; 2760 |

New over old, by the medians and in the table's order, the slot takes 1.02, 1.03, 1.02 and 0.98, each
inside the old range. The CPU is 1.02, 1.04, 0.99 and 1.00. That of transfers lies just above the old
range in all three runs, so a cost of about 4% is not ruled out. The largest server needs 4 to 5% more
memory with the default, also in every run. [Neither came back](#looking-for-the-4) in smaller runs. No run gave a wrong answer or lost a
fork. With 24 holders both commits missed every slot, and on a whole state neither missed any.

The manual's other figures for one machine are of `6a802f9e` alone, on a machine of the same kind with a busier
host: its cores waited for 3 to 6% of their CPU time, against 0.03% above.

- The one-core block took 2.6 s of CPU, where `e6f9a50` had taken 2.0 and 2.1, and a read beside bulk
  writers 5.5 ms at p99, against 2.3 and 3.3 (on one core 4.1, against 1.1 and 1.4). The two commits
  were not run in turn, so the cause may be the host or the code.
- The slots of `loss 12`, in ms: 10496, 16497, 13536, 7538, 19735, 11792, 12566, 6567, 18571, 24893,
  10279, 11151, 17295, 22339, 10339, 16609, 12440, 6440, 18592, 10585, 12487, 18702. The report marks
  its percentiles as lower bounds. Without IFMA the default on a spread state needs over 6 s even with
  no fault, so this run says little of the loss itself. The earlier one, with 2 missed, had IFMA.
- The slots with 10,000 validators: 1645, 1710, 1585, 1619, 1165, 1249, 1358, 1916, 1660, 1758. No
  validator was late, and the servers took 25 s of CPU a slot.

`loss 12` was then repeated at `c21e7f65` on a quiet machine with IFMA. Healing took 10.1 s and 44 s of
the spare's CPU, and the median slot 3.8 s. Slots 15 to 22 were missed, at 6.2 to 13.7 s. We did not
trace why.

## Looking for the 4%

The suspects were the branches and the old leaf hashes that a layer keeps for [squashes](sub-blocks.md). Runs in turn see different moments of the host, so `a0824fd9` and `c21e7f65` now ran *at the same time*, each on three
voters with a million leaves, on a machine with IFMA at a load of 75 to 156. Each run is `forkwood bench` with `pace=flat hold_share=0 history_depth=2 finalize_lag=2` and the settings below. Memory is the largest server's `VmHWM`.

| | | Server CPU, s a slot | Largest server, MiB |
|---|---|---|---|
| `execution=transfers key_skew=1 builders=3 validators=40 slots=8` | Old | 4.92; 5.34; 5.11 | 2546; 2210; 2296 |
| | New | 4.79; 5.32; 5.10 | 2504; 2520; 2213 |
| All 430 forks: `txs_per_block=500 slots=6` | Old | 3.97; 3.83; 3.85 | 1489; 1447; 1489 |
| | New | 3.98; 3.76; 3.90 | 1519; 1534; 1528 |
| Whole blocks: `builders=3 validators=12 slots=6`, with `MIMALLOC_PURGE_DELAY=0 MIMALLOC_ALLOW_THP=0` | Old | 12.14; 11.24; 11.02; 11.39; 9.29 | 867; 808; 884; 822; 894 |
| | New | 11.39; 11.33; 11.09; 11.22; 9.41 | 865; 824; 833; 870; 851 |

**The CPU did not differ.** For transfers, new over old is 0.97, 1.00 and 1.00. In `perf`'s 90,000 samples of each, the hash kernel's rounds, which did not change, have 50.7% and 50.8%, so nothing beside them has grown.
The old commit's own three runs above had spread over 4%.

**Nor did the memory in use.** A server keeps freed memory for 30 s, and the peak is then mostly what the allocator happens to keep: one build's runs differ by 14%. In the second row the largest server is again 2 to 6% larger
in every run, but the three together take 4,394 MiB against 4,391. In the third, where freed memory goes back at once, the means are 855 and 849.

Two real costs are too small to see. The program's resident pages grew from 38 to 42 MiB. The old leaf hashes take 128 bytes for each changed group of a map, so a few MB for a block of 8,000 transfers. Branches are the
client's alone, and cannot cost a server anything. So nothing was removed. The full load was not repeated, and a cost that only shows there is not ruled out.
