# A server still grew at the soak's end

**Found by** the soak. One run [failed](../chaos.md#with-a-bound-on-the-layers) with 24% of growth, and one that passed still grew by 10.3 KiB a block at its end.

**No leak was found, and nothing was changed.** At 15,000 blocks, three things are still filling.

**The soak** ran unchanged on a release build of 8fd8ce3d, with its generator in the dev profile and its files in memory. Other work shared its eight cores, and the machine's load was 75 to 350. **It passed,** with no wrong answer in 14.9 million
and no needless error. The three servers took 1,882, 2,331, 2,446 and 2,545 MiB by quarter. That is 9% from the second to the last, and 7.8 KiB a block and server at the end.

**A longer run** had the same load with a slot every 80 ms in place of 40, so that it fitted three cores. Its servers had a temporary allocator that counted the live bytes exactly, and kept a backtrace for every 128 KiB.
It was stopped at 49,906 blocks, after 79 minutes at a load of 25 to 350. Its history was not checked. These are one server's means, in MiB:

| Blocks | Resident | Entries of the hash cache | The log's index | Other live bytes | Resident, and not live |
|---|---|---|---|---|---|
| 2,000 to 9,000 | 627 | 7 | 4 | 157 | 459 |
| 9,000 to 16,000 | 669 | 14 | 10 | 159 | 486 |
| 16,000 to 23,000 | 708 | 22 | 16 | 157 | 512 |
| 23,000 to 30,000 | 719 | 31 | 17 | 159 | 511 |
| 30,000 to 37,000 | 728 | 40 | 18 | 159 | 511 |
| 37,000 to 44,000 | 741 | 47 | 18 | 162 | 514 |
| 44,000 to 49,906 | 734 | 54 | 18 | 161 | 501 |

Without the hash cache, the last five rows are 686, 688, 688, 694 and 680 MiB. At 10.3 KiB a block they would have risen by 280.

| What grew | Its bound |
|---|---|
| The hash cache, with the state | `hash_cache_bytes`, by default at most 512 MiB. The run did not fill it |
| The log's index, and the segments' lists of entries | `log_keep_bytes`, since each entry counts as at least 2 KiB. They stopped near block 30,000 |
| The tables of latest writers, by 3 MiB, which are among the other live bytes | A fixed number of levels |
| What is resident and not live, which we take for the allocator's free memory | None is set. It stopped near block 20,000, at over twice the live bytes. A server that nears its limit gives free memory back |

**Not shown.** No run had full-size blocks, a spread state or an archive. A leak of 0.2 KiB a block would be within the noise.

**Cost.** None.

**Test.** The soak, as before.
