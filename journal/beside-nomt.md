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

**Neither target has been measured as it is stated.** These runs are far smaller, and noisy: 4 million
keys and 20 blocks, in turn, on four shared cores of a machine whose load went from 50 to 105.

| Writes a second | First | Second | Third |
|---|---|---|---|
| Forkwood, until the last commit | 143,000 | 127,000 | 119,000 |
| Forkwood, with its folding done | 93,000 | 90,000 | 83,000 |
| NOMT | Cut off after 40 s | 37,000, with `--warm-up` | 29,000 |

That is 2.4 and 2.8 times NOMT's rate, and every value was right. Do not quote it. NOMT's direct writes
met a busy virtual disk, its settings were hardly tuned, and the run that was cut off may have left
it with only half of the keys. The program does not notice a load that was cut short.

Transfers had one run, with BLAKE3, 2 million leaves and blocks of 40,000. With three voters and the
generator on the same four cores it committed 15,000 a second, and no answer was wrong. The servers
took 117 µs of CPU a transfer and the generator 16. So 100,000 a second would take 13 cores, if a slot
could keep that many busy.

The real runs want a quiet machine. Make each three times in turn, and NOMT's also with `--warm-up`:

```sh
versus() { cargo run --release --manifest-path standalone/versus-nomt/Cargo.toml -- "$@"; }
versus forkwood f; versus nomt n
forkwood bench --temporary --hash blake3 --history-blocks 8 \
  --set={execution=transfers,key_skew=1,initial_leaves=8000000,builders=1,validators=3} \
  --set={pace=flat,slots=10,txs_per_block=40000,hold_share=0,finalize_lag=2,history_depth=2}
```
