# Figures of 0.5.0 and earlier

The manual had these until 0.6.0. Its [page on performance](../docs/performance.md) has today's figures for the slot, single operations, bad neighbours and 200 ms slots. The others were not measured again.

## On one machine

The servers and the generator share 32 virtual cores of an AMD EPYC without AVX-512 IFMA, and
128 GiB. A hash takes 3.4 µs. All runs use release builds and TLS, and none found a wrong answer.
The worst slot stands in for p99.

### The slot

Each figure is the median of three runs, and the worst slot is of all three.

```sh
forkwood cluster up --dir c --voters 5 --leaves 8000000 --history-blocks 4    # spread: --holders 24
slots() { forkwood bench --cluster c/client.toml --yes \
  --set={pace=flat,hold_share=0,history_depth=2,finalize_lag=2} "$@"; }
slots --fill-window --set=slots=3
slots --set={slots=4,execution=transfers,key_skew=1}    # then with ahead=2
```

| | Slot p50 / worst, s | Build / validate, s | Commit, ms | Server CPU, s a slot |
|---|---|---|---|---|
| Default, on a whole state | 4.5 / 5.0 | 3.0 / 1.7 | 13 | 119 |
| Skewed transfers | 1.9 / 2.4 | 1.4 / 0.5 | 21 | 56 |
| The same with `ahead=2` | 2.0 / 2.5 | 1.8 / 0.2 | 20 | 55 |
| Default, on a spread state | 6.6 / 6.8 | 3.8 / 2.8 | 14 | 172 |

| Target | Result |
|---|---|
| The default slot takes 6 s | Met on a whole state, **missed** on a spread state |
| Its commit takes 20 ms | Met |
| Transfers take 1.2 s a slot, and 0.5 s to build | Both **missed** |
| `ahead=2` costs 1.05 times the CPU | Met at 0.99, though one run gave 1.07 |
| Spreading costs 1.35 times the CPU | **Missed** at 1.45 |

### Many validators, a backup and a lost holder

Each row is a single run of `forkwood bench` on 8 million leaves, with `execution=transfers
key_skew=1 hold_share=0 history_depth=4 finalize_lag=4`. The first adds `validators=10000
echo_share=0.99 builders=1 slot_period_ms=2000`, so 9,900 validators repeat the requests of 100.

| | Slots | Slot p50 / worst, s | Target: no slot missed |
|---|---|---|---|
| 10,000 validators on five voters, on a 2 s clock | 10 | 1.6 / 1.9 | Met |
| Three voters and three holders, on the 6 s clock | 8 | 3.0 / 3.6 | Met |
| The same beside five runs of `forkwood backup`, 8 to 11 s each | 8 | 3.3 / 3.9 | Met |

The default on a spread state is too much for this machine, so `deploy/holder-trials.py loss 12` ran
once on one with IFMA. A spare took a destroyed holder's 677 MB in 14 s. The same target is
**missed**: 6 of 22 slots were late, and the worst took 7.0 s. Four of those came as the spare took
its extents, for which it used 66 s of the CPU that the slots need too.

### Single operations

These are from a single run of `forkwood timings aztec --duration-ms 1500 --repeats 3`, on
6 million leaves.

| | Measured | Target |
|---|---|---|
| CPU of a block as 400 writes and 4,000 reads, on one core | 2.6 s | |
| One 40,000-leaf batch and its roots | 121 ms | |
| Rewinding 1 block; 32 | 3.9; 9.6 ms | |
| Path reads a second | 426,000 | |
| p99 of a path read beside four bulk writers | 5.5 ms | 2 ms: **missed** |
| The same on a one-core server | 4.1 ms | 5 ms: met |
| Memory of each further fork that holds a block | 21 MB | 30 MB: met |

A single run of `forkwood timings operations --repeats 3` gives these medians for the slowest key
shape, in ms.

| | Library | Client | `run` |
|---|---|---|---|
| Fork | 0.02 | 2.7 | 0.2 |
| Write of 27 transactions; its roots | 0.6; 7.6 | 1.0; 9.0 | 0.8; 8.0 |
| Write of 8,000; its roots | 19; 92 | 28; 110 | 42; 87 |
| Its commit, unpublished | 93 | 114 | 90 |
| Sequential insert of 1,024 nullifiers | 50 | 65 | 62 |
| 1,000 `low_leaf` | 4.2 | 5.7 | 5.1 |
| One `path` at a past block; 1,000 | 0.02; 8.8 | 0.5; 15 | 0.2; 18 |

In a single run of `forkwood timings lifecycle`, a restart took 0.4 s after a stop, 0.3 s after a
kill, 1.5 s from 10 blocks behind, and 11 s with an empty disk. The whole cluster took 1.2 s,
without the 1.5 s for which its voters listen first.

### Bad neighbours

Each figure is the slowest answer in three runs of `forkwood timings neighbours --leaves 500000
--duration-ms 2000`, in ms. The target, to stay within 25 ms of the idle server, is met.

| Beside | 1 read | 1,000 reads | A 64-leaf insert |
|---|---|---|---|
| Nothing | 1.1 | 5.2 | 18 |
| Eight looping 40,000-leaf inserts | 1.9 | 8.0 | 32 |
| A frozen client | 5.0 | 5.1 | 25 |
| A reader at its full share | 6.8 | 4.5 | 19 |
| Nothing, on a spread state | 3.7 | 5.3 | 21 |
| A dead holder of another copy | 2.0 | 7.4 | 18 |

## Fast chains and sub-blocks

These ran on a quiet 32-core machine with IFMA, with three voters, 8 million leaves and a window of
128 blocks. The spread state adds `--followers 1 --holders 6`. Each of the first two rows has three
runs of 100 slots, with `execution=transfers key_skew=1 slot_period_ms=200 txs_per_block=1000
builders=4 hold_share=0`. No slot was missed.

| | p50, ms | p99, or for sub-blocks the worst | Target |
|---|---|---|---|
| A slot of 200 ms, on a whole state | 84; 84; 84 | 97; 94; 93 | 70: **missed** |
| On a spread state | 117; 101; 102 | 131; 162; 121 | 150: **missed** in one run |
| Until a wallet has read a sub-block | 289; 286; 278 | 311; 299; 290 | 300: **missed** in one run |
| From the last sub-block until the commit | 489; 474; 455 | 495; 489; 466 | 500: met |

The sub-blocks are from three runs of `cargo run --release --example sub_blocks -- client.toml
squash 4`. It makes one of 400 transactions every 200 ms, with the builder and the wallets 80 ms
away.

## Clients, witnesses and backups

These ran on a shared 32-core machine with IFMA whose load was 70 to 200, so trust their bytes more
than their times. A block has 8,000 transfers. Each link has the commands and every run.

| What | Measured | Target |
|---|---|---|
| [Eight branches](branches.md) of a half-built block, over the bytes of one | 1.00 in Rust, 1.02 in TypeScript | 1.2: met |
| [Checking 1,000 notes' proofs](wallet-calls.md), singly and as one multiproof | 379 and 18 ms | |
| [Executing a block](python-package.md) after its dry run | 11 to 24 ms in Rust, 46 to 64 ms in Python | |
| [A block's witness](figures-before-0.4.0.md#witnesses), at 8 million leaves and at 2 billion | 9.1 and 17.1 MB | 8 and 16 MB: **missed** |
| Checking the smaller one and working out the new roots, on one core | 1.15 s | 0.8 s: **missed** |
| [A backup](figures-before-0.4.0.md#backups) of 8 million leaves, and its restore | 11 to 13 s, and 5 to 8 s | |
| A backup that follows the peak | 0.92 GB an hour, at most 1.5 s behind | |
| Restoring an hour of those blocks, scaled up from 11 | About 7 minutes | |

The witness's targets leave no room: [no encoding](witnesses.md) that stands alone takes
under 8.8 and 16.8 MB, and its hashes alone take at least 0.8 s on this machine. Checking takes 1.1
to 1.2 times as long as those hashes, which meets its target of 1.3. A backup also has 1.9 MB for
the witness of each block in its window, which its times above leave out.
