# The bound on piled-up layers stopped sound clusters

**Found by** an independent model tester of the servers' fixes.

**How it showed.** The leader refused every commit with `storage`, after about 1,030 blocks, in three ways. All came with the fix of [known-17](known-17-layers-pile-up.md).

| Script | |
|---|---|
| `pin-on-larger-server-stops-commits` | One reader's pin was within the budget of a follower with more memory |
| `one-full-follower-stops-commits` | One follower's disk was full, and the holders waited for it |
| `shorter-history-refuses-commits` | `admin history 4` made 1,400 layers due at once |

**Cause.** Beside a live majority, blocks were refused at 1,024 layers and twice the leader's own budget for pins. We had taken it that no pin reaches that. But budgets differ by server, and a laggard has none.

**Fix.** Such a pile ends by itself: a laggard is waited for only until the deadline for pins and a lease have passed. So only 32,768 layers refuse blocks there, to stay below the kernel's limit on mappings. The leader's check of room covers the disks.

**Test.** `pacing::layers_that_only_wait_their_turn_refuse_blocks_by_their_number_alone` in the store.

**Cost.** Meanwhile the key index of the window can pass its share of a small server's memory, as in 0.2.0.
