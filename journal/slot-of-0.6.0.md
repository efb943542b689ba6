# The slot of 0.6.0

**On a spread state the slot takes 0.79 of 0.5.0's time, and 0.69 with transfers. On a whole state nothing was gained, and transfers got worse. All four targets of 0.6 are missed.** No answer was wrong, and every slot ended.

## Against 0.5.0

cd8b2a00 (old) and 303acb03 (new) ran in turn, three times each, as release builds on a quiet AMD EPYC machine of 32 cores without IFMA. The servers and the generator shared it. The host held back 0.3% of the CPU in the first old run, and under 0.1% in the rest.

Each commit ran its own generator, with a new cluster for each load. [The script](results/releases/slots.py) takes 8 million leaves, a full window of 4, 30 builders, 400 validators and 8,000 transactions, one slot after another:

```sh
cargo build --release --locked -p forkwood --bin forkwood
python3 journal/results/releases/slots.py target/release/forkwood spread spread-transfers whole whole-transfers
```

| Load | Cluster | Slots | Skew |
|---|---|---|---|
| Spread | 5 voters and 24 holders | 6 | 0.8 |
| Spread, transfers | The same, and 7 followers | 8 | 1 |
| Whole | 5 voters | 3 | 0.8 |
| Whole, transfers | 5 voters | 4 | 1 |

| Each run, in ms | Commit | Slot p50 | Worst slot | Build | Validate | Servers' CPU, s | Sent, MB |
|---|---|---|---|---|---|---|---|
| Spread | Old | 7,884; 7,732; 7,193 | 8,253; 7,912; 7,489 | 4,162; 4,110; 3,868 | 3,662; 3,562; 3,248 | 203; 199; 187 | 1,965; 1,909; 1,942 |
| | New | 6,462; 6,035; 6,093 | 6,533; 6,718; 6,441 | 3,822; 3,656; 3,628 | 2,598; 2,438; 2,469 | 162; 155; 154 | 1,711; 1,684; 1,726 |
| | Ratio | **0.79** | 0.81 | 0.89 | 0.69 | **0.78** | 0.88 |
| Spread, transfers | Old | 4,183; 3,506; 3,324 | 4,931; 4,028; 3,724 | 2,568; 1,972; 1,954 | 1,657; 1,592; 1,369 | 125; 105; 98 | 1,833; 1,875; 1,856 |
| | New | 2,651; 2,418; 2,429 | 3,000; 2,880; 3,243 | 1,955; 1,783; 1,832 | 687; 619; 597 | 77; 69; 70 | 1,701; 1,638; 1,708 |
| | Ratio | **0.69** | 0.66 | 0.93 | 0.39 | 0.67 | **0.92** |
| Whole | Old | 4,956; 4,594; 4,700 | 4,966; 4,692; 4,714 | 3,140; 2,890; 2,952 | 1,767; 1,685; 1,746 | 128; 121; 121 | 219; 219; 219 |
| | New | 4,842; 4,260; 4,834 | 4,902; 4,451; 4,968 | 3,158; 2,752; 3,170 | 1,684; 1,519; 1,664 | 126; 113; 126 | 223; 224; 224 |
| | Ratio | 1.03 | 1.00 | 1.07 | 0.95 | 1.04 | 1.02 |
| Whole, transfers | Old | 1,963; 2,146; 2,052 | 2,692; 2,535; 2,423 | 1,327; 1,727; 1,551 | 599; 451; 500 | 63; 59; 59 | 126; 126; 126 |
| | New | 2,109; 2,255; 2,425 | 2,456; 2,647; 2,740 | 1,363; 1,696; 1,712 | 648; 559; 643 | 61; 65; 68 | 469; 470; 469 |
| | Ratio | **1.10** | 1.02 | 1.09 | **1.29** | 1.10 | **3.72** |

Ratios are of the medians, and for the worst slot of the worst. CPU and bytes are for a slot.

- The whole state's default lies inside the old runs' range, so it shows no change.
- **Transfers on a whole state are slower in each of the three pairs,** by 5 to 18%, and the servers send 343 MB more in a slot. The ranges of the slot overlap, and the mean of all twelve slots rose by 6%. The bytes are beyond doubt. By arithmetic they are [the key list](building-through-a-view.md) of 0.87 MB, which each of 400 validators now fetches from its server by name, and used to get with the proposal. No run without that has shown whether it also costs the time.

| Target, against 0.5.0 | Aim | Result | At [the last comparison](slot-after-the-chains.md) |
|---|---|---|---|
| Spread: the slot | 0.6 | 0.79: **missed** | 0.81 |
| Spread: the servers' CPU | 0.6 | 0.78: **missed** | 0.78 |
| Spread, transfers: the slot | 0.6 | 0.69: **missed** | 0.72 |
| Spread, transfers: bytes sent | 0.6 | 0.92: **missed** | 0.99 |

Only the bytes have moved since that comparison by more than runs differ.

## Where the time goes

Medians of the three runs, in ms, **old → new**. The quorum is the part of validation in which the votes come in, and is a mean. The others are p50, so they need not add up.

| Load | Slot | Build | Validate | Quorum | Commit | The build's share | Servers' CPU over 32 cores |
|---|---|---|---|---|---|---|---|
| Spread | 7,732 → 6,093 | 4,110 → 3,656 | 3,562 → 2,469 | 3,519 → 2,396 | 18 → 15 | 53 → 60% | 6,230 → 4,850 |
| Spread, transfers | 3,506 → 2,429 | 1,972 → 1,832 | 1,592 → 619 | 1,337 → 536 | 32 → 21 | 56 → 75% | 3,280 → 2,180 |
| Whole | 4,700 → 4,834 | 2,952 → 3,158 | 1,746 → 1,664 | 1,668 → 1,622 | 18 → 17 | 63 → 65% | 3,790 → 3,930 |
| Whole, transfers | 2,052 → 2,255 | 1,551 → 1,696 | 500 → 643 | 407 → 563 | 16 → 20 | 76 → 75% | 1,840 → 2,020 |

**The limit is CPU.** The servers alone fill the machine for 80 to 90% of a slot, before the generator's share. Most of the gain is in validation on a spread state, and most of what is left is the build, in which [30 builders hash different blocks](slot-after-the-chains.md#the-default). A spread default slot now costs 1.26 times a whole one, and not 1.65. A slot at 0.6 would be 4.6 s, which is less than a whole state takes with either commit.

## Against the baseline

**On a whole state the slot and its CPU are half the baseline's. A spread state could not be compared.** 9277b72 (old) and 4bf8fc99 (new) ran in the same way, on another machine of the same kind, also without IFMA:

```sh
python3 journal/results/releases/slots.py target/release/forkwood whole parts
```

The baseline has no transfers and no holders. Its only spread state is `--voters 3 --parts 3`, in which every server takes forks and holds a share. **There it failed all three times while filling the window,** with "no copy of the base's part-1 can be used: no server is known to hold it". That was not traced, and no other layout was tried. No run that gave a report had a wrong answer.

| Each run, in ms | Commit | Slot p50 | Worst slot | Build | Validate | Servers' CPU, s | Sent, MB |
|---|---|---|---|---|---|---|---|
| Whole | Old | 9,973; 9,224; 9,049 | 10,106; 9,632; 9,228 | 6,507; 5,849; 5,787 | 3,426; 3,375; 3,262 | 248; 228; 227 | 227; 216; 227 |
| | New | 6,697; 4,585; 4,299 | **11,038**; 4,595; 4,519 | 4,356; 2,978; 2,843 | 2,948; 1,607; 1,526 | 153; 119; 113 | 227; 224; 224 |
| | Ratio | **0.50** | 1.09 | 0.51 | 0.48 | **0.52** | 0.99 |
| Three parts | Old | Failed | | | | | |
| | New | 6,572; 6,246; 6,240 | 6,724; 6,273; 6,291 | 3,673; 3,537; 3,578 | 2,899; 2,706; 2,649 | 163; 165; 164 | 1,197; 1,180; 1,195 |

**The host held back 3% of the CPU in the first old run, and 20% in the first new one,** which had the slot of 11 s. It held back next to none in the other four, whose worst slots are in a ratio of 0.48.

| Where the time goes, in ms | Slot | Build | Validate | Commit | The build's share | Servers' CPU over 32 cores |
|---|---|---|---|---|---|---|
| Whole, old → new | 9,224 → 4,585 | 5,849 → 2,978 | 3,375 → 1,607 | 66 → 16 | 63 → 65% | 7,120 → 3,710 |
| Three parts, new | 6,246 | 3,578 | 2,706 | 17 | 57% | 5,130 |

0.5.0 took 4.7 s for the whole state above, so that halving came before it.
