# The slot on one machine, after the fixes

**Against f2ffe7c2, transfers on a whole state gained, its default is unchanged, and a spread state is 7 to 11% slower. Against 0.5.0, transfers on a whole state are level, so the target of 0.8 and no more bytes is missed.** No answer was wrong, and every slot ended.

Each pair ran in turn, three times each, as release builds on a quiet AMD EPYC machine of 32 cores without IFMA. The script and the loads are [as before](slot-of-0.6.0.md#against-050). The host held back up to 4% of the CPU in the runs against 0.5.0, and 0.3% in those against f2ffe7c2. Ratios are of the medians, and for the worst slot of the worst.

## Against f2ffe7c2

The new commit is 0c209a3a.

| Each run, in ms | Commit | Slot p50 | Worst slot | Build | Validate | Servers' CPU, s | Sent, MB |
|---|---|---|---|---|---|---|---|
| Whole | Old | 4,834; 5,148; 4,726 | 4,906; 5,155; 4,741 | 3,139; 3,275; 3,043 | 1,748; 1,846; 1,683 | 126; 128; 123 | 224; 224; 224 |
| | New | 4,863; 4,726; 4,750 | 4,911; 4,847; 4,753 | 3,174; 3,003; 3,081 | 1,683; 1,687; 1,671 | 126; 122; 124 | 224; 224; 224 |
| | Ratio | 0.98 | 0.95 | 0.98 | 0.96 | 0.99 | 1.00 |
| Whole, transfers | Old | 2,693; 2,088; 2,610 | 2,844; 2,953; 2,690 | 2,016; 1,378; 2,044 | 630; 563; 586 | 69; 63; 68 | 477; 471; 474 |
| | New | 1,968; 2,274; 2,341 | 2,199; 2,499; 2,751 | 1,440; 1,754; 1,764 | 536; 543; 553 | 54; 64; 64 | 238; 238; 240 |
| | Ratio | 0.87 | 0.93 | 0.87 | 0.93 | 0.94 | **0.50** |
| Spread | Old | 6,024; 6,380; 5,932 | 6,252; 6,664; 6,735 | 3,530; 3,822; 3,525 | 2,320; 2,558; 2,375 | 151; 160; 151 | 1,640; 1,639; 1,672 |
| | New | 6,447; 6,221; 6,465 | 6,862; 6,570; 6,796 | 3,772; 3,673; 3,836 | 2,702; 2,522; 2,630 | 165; 159; 164 | 1,736; 1,692; 1,647 |
| | Ratio | **1.07** | 1.02 | 1.07 | 1.11 | 1.08 | 1.03 |
| Spread, transfers | Old | 2,454; 2,894; 2,514 | 3,190; 3,243; 3,228 | 1,883; 2,328; 1,899 | 581; 602; 606 | 71; 78; 73 | 1,996; 1,931; 1,881 |
| | New | 2,803; 2,816; 2,636 | 3,526; 3,502; 3,394 | 2,068; 1,973; 1,940 | 777; 674; 676 | 81; 75; 78 | 1,435; 1,513; 1,548 |
| | Ratio | **1.11** | **1.09** | 1.04 | **1.12** | 1.06 | **0.78** |

- **The slots' ranges overlap in all four loads,** and in three of them the second pair went the other way. The bytes are beyond doubt, and so are the second half and the worst slot of spread transfers.
- On a whole state the second hashing no longer shows, since [another server's layer stands for it](second-half-of-a-slot.md#the-second-hashing).
- The spread default's 1.07 is what [shares and stages cost](points-of-the-stages.md#each-switch-alone) where all servers share their cores. f2ffe7c2 has neither, and so hashes a block once. That they are the cause here too was not traced.

## Against 0.5.0

cd8b2a00 and eae708fb ran transfers on a whole state, with eight slots a run.

| Each run, in ms | Slot p50 | Worst slot | Build | Validate | Servers' CPU, s | Sent, MB |
|---|---|---|---|---|---|---|
| Old | 2,539; 2,348; 2,179 | 2,988; 2,860; 2,714 | 1,935; 1,716; 1,663 | 667; 615; 485 | 67; 64; 61 | 126; 126; 125 |
| New | 2,117; 2,274; 2,401 | 2,506; 2,934; 2,852 | 1,412; 1,693; 1,645 | 561; 624; 666 | 58; 65; 66 | 242; 239; 246 |
| Ratio | 0.97 | 0.98 | 0.96 | 1.01 | 1.02 | **1.92** |

It was 1.10 and 3.7. The slot is the machine's CPU divided by its cores, and [the hashes that 30 builders' roots need](hashing-on-idle-cores.md) are 31 s of it at the least. So 0.8 needs 40% off everything else that the servers do, where no function has over 3%. The bytes are [the key list's fingerprints](second-half-of-a-slot.md#the-key-list), which 0.5.0's proposer sent as whole keys, where no report counted them.
