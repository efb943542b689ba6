# Beside NOMT

## Problem

With Poseidon2 alone, the store could be compared with no peer, since the hash took most of the time.
With BLAKE3 it can. The targets are twice NOMT's rate for the embedded store, and 100,000 committed
transfers a second on three voters of one machine.

## The comparison

`standalone/versus-nomt` gives either store the same kind of work. It loads 50 million keys with
values of 32 bytes. Each block then sets 40,000 different keys: 30,000 old ones, picked by Zipf's law,
and 10,000 new ones. A block has its root and is durable before the next begins. At the end every
key that was written is read back. The program is outside the workspace, so NOMT 1.0.5 is no
dependency of the product.

| | Forkwood | NOMT |
|---|---|---|
| The tree | Dense, in the order of first writes. An insert also changes its low leaf | A binary trie of the keys, so roots ignore order |
| Values | One word, never deleted | Any bytes, and deletion |
| A commit | Proves the block against its parent's roots, and syncs one new file | Syncs a log, and writes pages in place |
| Work left for later | Folding. The settled rate counts it | None is counted |
| Old blocks | 8 stay readable | None: its log for rolling back is off |
| Reads | Through the page cache | Past it, with caches of its own, which are sized for all the keys and filled first |

Two choices keep the work from favouring a dense tree. The busy keys are scattered over the leaves,
and do not sit side by side. And a seed's keys are stretched over all words, since in the lowest
fifth they would make a trie two levels deeper.

## Results

**Both targets are missed.** Forkwood commits at 4.6 times NOMT's rate, but once its folding is
counted the lead is 1.5. Commit b888ad76 ran as a release build on a quiet machine of 32 cores and
128 GiB, with ext4 on a virtual disk. The stores took turns, with 50 million keys and 60 timed blocks
a run. Each kept its directory between runs. Every value was right.

| Writes a second | First | Second | Third | A block's p50, ms |
|---|---|---|---|---|
| Forkwood, until the last commit | 204,000 | 202,000 | 163,000 | 191; 198; 255 |
| Forkwood, with its folding done | 70,000 | 67,000 | 62,000 | |
| NOMT, with `--warm-up` | 44,000 | 39,000 | 47,000 | 895; about 1,000; 826 |
| The second row over NOMT's | 1.6 | 1.7 | 1.3 | |

- The settled rate is the one to compare, since folding does not keep up with commits. They took 12
  to 15 s, and folding 23 to 24 s more. Whether longer runs fold more cheaply was not tried.
- A block took about 1 s of CPU in Forkwood and 3 s in NOMT, so neither fills the cores. The stores
  took 8.4 and 9.2 GB.
- NOMT was not tuned, and was not timed without `--warm-up`. It is made for NVMe disks, and may do
  much better on one.
- A load of 10 million keys into NOMT failed, and its message was lost. The guess is that the
  program gives it too few buckets at that size.

Earlier runs on 4 million keys and a busy machine gave 2.4 and 2.8 for the settled rate. They
flattered Forkwood. One NOMT run there was cut off, and the program does not notice a short load.

Transfers had three runs of ten slots, with no wrong answer. The rate is 40,000 over the mean slot.
The window was not full at the start, so folding did not run throughout.

| | Transfers a second | Worst slot, ms | Build | Publish | Quorum | Commit | Forkable | Servers' CPU, s |
|---|---|---|---|---|---|---|---|---|
| First | 38,000 | 1,229 | 490 | 96 | 195 | 148 | 123 | 7.7 |
| Second | 51,000 | 864 | 437 | 72 | 155 | 51 | 68 | 6.4 |
| Third | 41,000 | 1,417 | 476 | 75 | 147 | 251 | 17 | 6.1 |

The target needs a slot of 400 ms, and the build alone is longer. The servers keep only 6 to 8 cores
busy, so the limit is the chain. In the builder's server, look-ups now take 180 to 210 ms, and hashing
50 to 90. The runs differ most in the commit and the wait until the block can be forked.

```sh
versus() { cargo run --release --manifest-path standalone/versus-nomt/Cargo.toml -- "$@" --blocks 60; }
versus forkwood f; versus nomt n --warm-up
forkwood bench --temporary --hash blake3 --history-blocks 8 \
  --set={execution=transfers,key_skew=1,initial_leaves=8000000,builders=1,validators=3} \
  --set={pace=flat,slots=10,txs_per_block=40000,hold_share=0,finalize_lag=2,history_depth=2}
```
