# The slot after the regression and the cliffs

cd8b2a00 and 7a92a48f ran in turn, three times each, on a quiet machine of 32 cores without IFMA. The servers and the generator shared it, and each commit ran its own generator. No answer was wrong. [The manual](../docs/performance.md#the-slot) has the commands.

| Each run, in ms | Commit | Slot p50 | Worst slot | Build | Validate | Servers' CPU, s |
|---|---|---|---|---|---|---|
| Default at the peak, 24 holders | Old | 7,908; 7,839; 7,544 | 8,057; 8,349; 8,116 | 4,050; 4,146; 4,056 | 3,799; 3,688; 3,477 | 205; 205; 199 |
| | New | 7,158; 7,114; 7,021 | 7,481; 7,816; 7,521 | 4,088; 4,023; 3,943 | 3,077; 3,027; 2,995 | 183; 184; 181 |
| Transfers, 24 holders | Old | 3,430; 3,461; 3,424 | 3,908; 3,563; 3,702 | 2,596; 2,516; 2,538 | 797; 635; 809 | 94; 94; 95 |
| | New | 3,431; 3,373; 3,340 | 3,742; 3,735; 3,989 | 2,661; 2,582; 2,442 | 673; 925; 708 | 92; 96; 97 |
| 36,000 transfers, 24 validators | Old | 3,611; 3,516; 3,726 | 3,697; 3,605; 3,810 | 590; 574; 587 | 2,990; 2,925; 3,131 | 95; 93; 98 |
| | New | 1,369; 1,369; 1,395 | 1,379; 1,394; 1,464 | 580; 614; 640 | 751; 770; 755 | 25; 25; 25 |

The changes were timed together here, and alone only on a busy machine, in their own entries. The phases tell them apart:

- **Validation fell by 18%,** which is [waiting for the block](waiting-for-the-block.md). The slot is at 0.91 of the old one, and its CPU at 0.89. Release 0.4.0 was at 0.86 and 0.85 in an earlier comparison, so **not all of the regression is shown to be undone.** The target for both is 0.6.
- **The build did not move.** [Hashing in the round](hashing-in-the-round.md) needs idle cores and rounds that take time, and this machine has neither. Its gain on separate machines is still to be shown.
- **The cliff at 262,144 changes is gone,** by [sharing large blocks](large-blocks.md).

**The limit here is CPU.** 183 s on 32 cores is 5.7 s, before the generator's share. So no shorter chain can meet the target on one machine: 30 builders and 400 validators must each do less, which points at the cost of a message.
