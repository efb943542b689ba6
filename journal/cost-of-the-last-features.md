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
memory with the default, also in every run. Neither was traced. No run gave a wrong answer or lost a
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
