# Figures from before 0.4.0

This was the manual's page of figures until [the large run](large-run.md). They are of 0.2.0, 0.3.0 and commits on the way to 0.4.0.

No run below gave a wrong answer, but **the slot misses its targets.** It is bound by round trips: with a whole base it fits in 6 s where one takes 3 ms, and with a spread
base only clients on an executor's view fit. [workload.md](../docs/reference/workloads.md) explains the commands.

| Machines | |
|---|---|
| **Separate** | Virtual machines with AVX-512 IFMA and 4 GiB a core. A round trip takes about 3 ms, through tunnels that use their own cores. Their hosts are shared, and in most runs a fifth of their time or more was stolen |
| **Single** | 32 virtual cores of an AMD EPYC without IFMA, 125 GiB. A hash takes 3,400 to 3,500 ns |

The figures are from before 0.3.0, unless their section names a later commit. On the single machine that release leaves the slot as it was, and [adds about 2 ms to a commit](cost-of-the-fixes.md).

All runs use release builds, TLS and fresh data. In the short ones the slowest slot stands in for p99. "Flat" slots follow each other at once, each with a deadline of 6 s.

## Five servers with a whole base

Five voters on separate 8-core machines, with 110 million leaves and a full window of 256 blocks, at commit `e6f9a50`. The generator has six more. Each row is one run, and all were taken on the same machines within 25 minutes.
The hosts stole under 2% of the servers' time. [scaling.md](../docs/performance.md#a-load-test-on-your-machines) has the commands.

![The time of each slot on five servers](images/whole-slots.svg)

| Workload, on the 6 s clock | Slots | Slot p50 / p99, s | Build / validate p50, s | Commit p50, ms | Server CPU, s a slot | Missed slots; late validators |
|---|---|---|---|---|---|---|
| Default ([report](results/whole-base.json)) | 160 | 3.3 / 4.4 | 1.6 / 1.7 | 24 | 72 | 0; 0 |
| `key_skew=0.9 key_shape=clustered txs_per_write=[27,64,200] batch_jitter=0.3` ([report](results/whole-uneven.json)) | 10 | 3.1 / 4.2 | 0.9 / 2.1 | 24 | 65 | 0; 0 |
| `execution=transfers key_skew=1` ([report](results/whole-transfers.json)) | 30 | 1.2 / 1.8 | 0.7 / 0.5 | 66 | 39 | 0; 0 |

The *floor* is the default's messages with no database: the slowest builder's chain plus the slowest validator's, each the median of three. It was 2.3 s before the first run, and 2.4 s after it.

| | Target | Measured | |
|---|---|---|---|
| Slot p50; p99, in floors | 1.35; 1.5 | 1.4; 1.9 | **Missed** |
| Commit p50 | 20 ms | 24 ms | **Missed** |
| Forks lost with no fault | None | None | Met |
| Reads over 50 ms that the floor did not also see | None | Some in every slot. p99 is 18 ms, and the longest took 220. The floor's longest took 133 | **Missed** |
| Transfers: slot p99; build p50 | 1.2 s; 0.5 s | 1.8 s; 0.7 s | **Missed** |

These three were measured on other machines, whose hosts were busier, shortly before commit `2e5618c`:

| | Target | Measured | |
|---|---|---|---|
| Server CPU, of 0.1.0's | 0.6 | 0.7. There 0.1.0 took 5.7 / 9.9 s a slot, against 4.0 / 6.5 | **Missed** |
| A server frozen for 3 s, or killed | The median plus 1 s | With `pace=flat`: 4.7 s at worst in two freezes and a kill, where the undisturbed slots' median was 3.8. No fork was lost | Met |
| Nothing shared, on 128 cores | None late | 672 of 3,200 validators late | **Missed** |

Where the default slot's chains go, in ms:

| | Network | Hashing | Look-ups | Waiting for a core | All |
|---|---|---|---|---|---|
| The proposer | 737 | 469 | 205 | 151 | 1,613 |
| The mean validator | 1,069 | 90 | 33 | 19 | 1,230 |
| The slowest validators | 1,507 | 140 | 50 | 27 | 1,753 |
| The floor's median builder; validator | 500 to 920; 590 to 1,220 | | | | |

- **The slowest machine sets the tail.** One server's builders took 2.9 s and its validators 1.6 s, against 1.5 to 1.9 s and 1.0 to 1.2 s on the others. It had as many clients as they, since no time was stolen from it.
- **The long reads** are mostly that server's too: 337 of the 475 requests of validators that were logged as slow. Two in three waited for hashes.
- **One late slot makes the next late,** since that one cannot build until the first has committed. [It sheds only the time that it has to spare](overload.md#an-overrun).
- **With transfers** 30 builders each hash a whole block at once on 40 cores. They [end one after another](scheduling.md#long-steps-one-after-another), so a slot takes 0.9 to 1.8 s, by the proposer's turn.

The run with nothing shared had 16 servers, 20 million leaves and 8 slots of `divergent_share=1 diverge_at=0 hold_share=0`. A slot took 7.2 s at p50 and 499 s of CPU, and validators spent 1.8 of their 4.1 s waiting for a core.
It found no wrong answer, but its audit checked only 65 of the 100 answers that a run needs.

## Two billion leaves on 149 machines

**No answer was wrong. Clients on an executor's view hold the 6 s clock, also through failures. The default workload does not.** This is a third of the peak, on a third of the machines that the peak needs. The whole peak has not been run on holders.

| Machines | Cores each | Run |
|---|---|---|
| 53 | 1 | Four copies of 13 holders, and a spare. Each has about 17 GB of extents and 4 GiB of memory |
| 18 | 4 | Five voters and 13 followers, with a full window of 72 blocks |
| 77, and one that keeps the clock | 1, and 4 | 10 builders and 134 validators. No server is on a client's machine |

All rows are of one cluster, within 20 minutes, shortly before commit `16e24934`. [scaling.md](../docs/performance.md#a-load-test-on-your-machines) has the commands. No machine was set aside by hand.

![The time of each slot on 149 machines](images/rehearsal-slots.svg)

| Scenario | Slots | Slot p50 / worst, s | Build / validate p50, s | Server CPU, s a slot | Missed slots | Target for p99 |
|---|---|---|---|---|---|---|
| `apart`, flat ([report](results/rehearsal-apart.json)) | 14 | 6.6 / 8.6 | 2.8 / 3.6 | 126 | 7 | 6 s: **missed** |
| The same again ([report](results/rehearsal-apart-2.json)) | 10 | 7.0 / 8.0 | 3.2 / 3.8 | 131 | 9 | **Missed** |
| `transfers` ([report](results/rehearsal-transfers.json)) | 8 | 2.1 / 2.4 | 1.3 / 0.8 | 67 | 0 | 1.5 s: **missed** |
| `failures` ([report](results/rehearsal-failures.json)) | 26 | 2.5 / 5.7 | 1.4 / 1.1 | 130 | 0 | 4 s: **missed** |
| `pipelined`, straight after those failures ([report](results/rehearsal-pipelined.json)) | 6 | 4.6 / 6.4 | 3.2 / 1.5 | 90 | 3 | 3 s: **missed** |

The *floor* is the default's messages with no database: the median builder's chain plus the slowest validator's. It was 7.2 s and then 5.2, just before the second row. Its median validator took 2.3 to 2.8 s.
On the clock the default is worse than flat, since a late slot makes the next one build twice.

The failures came about 30 s apart: a holder destroyed, the leader's power cut, a fork server frozen, and a zone with four fork servers cut off. Beside them ran three bulk writers, abandoned forks, and reorgs with ten racers.
Three slots took over 4 s. In the worst the commit took 3.2 s, for a cause that was not traced. No validator was late, and the history passed the checker. The spare took an extent of nullifiers every 60 to 75 s, so a holder's seven take about 8 minutes, and the run ended before that.

In the `pipelined` run half of the fork servers took no clients, and eight of the ten builders shared one. Builders now turn to the validators' servers in that case, which has not been measured.

A commit takes 30 to 46 ms at p50. A leaf takes 109 bytes in each copy. The largest server needed 3.0 GB besides its page cache.

## Holders on one machine

Five voters, their holders and the generator share 32 cores with IFMA. Each row is one run of [`deploy/holder-trials.py`](../deploy/holder-trials.py), at commit `5caefd9a`, or `a7e07dab` for the first two. There are three copies, and the peak's blocks unless the row says otherwise.

| Trial | Result | Target |
|---|---|---|
| `slices 12` | A holder receives 2.3 MB for a block, and 3.1 MB at most | 8 MB: met |
| `slices 48` | 0.55 MB, and 0.85 MB at most | 4 MB: met |
| `crowd 1000`, with 2 builders, 20 validators and 1,000 transfers | It is seeded and serves in 11 s, and idles on 2.9 cores. `status` takes 53 ms. Five slots take 0.2 to 0.8 s | 2 minutes, 4 cores and 1 s: met |
| `growth 12`, at the full peak | A whole base of 150,000 leaves is spread and grows to 1.55 million, over a width of 4. The worst of 36 slots takes 3.0 s | No slot missed: met |
| `loss 12`, at the full peak with 30 million leaves | A spare takes a destroyed holder's 677 MB in 8.9 s. Two of 22 slots are missed, at 6.3 s at worst | No slot missed: **missed** |

### The cost of spreading

Five voters and the generator share 32 cores without IFMA, at the full peak with 8 million leaves. Each cell has three runs shortly before commit `9c2aecd3`, built without LTO.

| | Whole bases | With 24 holders | Target |
|---|---|---|---|
| The servers' CPU a slot, s | 124; 122; 122 | 174; 171; 179 | 1.35 times: **missed**, at 1.41 to 1.46 |
| Slot p50, s | 4.8; 4.6; 4.7 | 6.5; 6.4; 6.7 | |

Hashing is most of both figures, so the ratio is higher with IFMA.

```sh
forkwood cluster up --dir c --voters 5 --leaves 8000000 --history-blocks 4    # and --holders 24
forkwood bench --cluster c/client.toml --yes --fill-window --set pace=flat --set slots=8 --set key_skew=0.7 \
  --set hold_share=0 --set history_depth=2 --set finalize_lag=2
```

## Everything on one machine

Five servers and the generator share the single machine, with 20 million leaves. The slot is then bound by CPU. Each cell lists three runs at commit `e6f9a50`, or three of 0.1.0 taken in turn with them.
A run takes the workloads in order on one fresh cluster, with a seed that nothing was tuned to. The window fills during the default workload, so its figures leave out some folding. The host was busiest in 0.1.0's first run.

```sh
forkwood cluster up --dir c --voters 5 --leaves 20000000 --history-blocks 8
slots() { forkwood bench --cluster c/client.toml --yes --set pace=flat --set seed=7301 "$@"; }
slots --set slots=6
slots --set slots=3 --set key_skew=0.9 --set key_shape=clustered --set 'txs_per_write=[27,64,200]' --set batch_jitter=0.3    # uneven
slots --set slots=3 --set bulk_forks=8
slots --set slots=4 --set execution=transfers --set key_skew=1
```

| Workload | Slot p50, s | Worst slot, s | Build p50, s | Validate p50, s | Commit p50, ms | Longest read, ms | Server CPU, s a slot | Missed slots |
|---|---|---|---|---|---|---|---|---|
| Default, with 0.1.0 | 5.9; 5.6; 5.7 | 6.1; 5.8; 5.9 | 3.9; 3.7; 3.9 | 2.0; 1.8; 1.9 | 101; 49; 52 | 420; 426; 440 | 155; 150; 153 | 1; 0; 0 |
| Default | 4.8; 4.5; 4.6 | 5.0; 4.8; 4.8 | 3.1; 3.0; 3.0 | 1.7; 1.5; 1.5 | 11; 10; 11 | 319; 250; 268 | 128; 121; 122 | 0; 0; 0 |
| Uneven, with 0.1.0 | 4.5; 4.4; 4.3 | 4.7; 4.4; 4.4 | 2.3; 2.2; 2.2 | 2.2; 2.0; 2.1 | 120; 46; 49 | 774; 635; 750 | 121; 113; 114 | 0; 0; 0 |
| Uneven | 4.1; 3.8; 3.8 | 4.3; 4.0; 4.0 | 2.1; 1.9; 2.0 | 2.0; 1.8; 1.9 | 20; 25; 17 | 700; 643; 532 | 108; 99; 101 | 0; 0; 0 |
| Bulk writers, with 0.1.0 | 7.3; 6.2; 7.0 | 7.8; 7.1; 7.0 | 5.0; 4.1; 4.8 | 2.3; 2.1; 2.2 | 71; 50; 59 | 434; 395; 481 | 218; 188; 206 | 3; 2; 3 |
| Bulk writers | 5.7; 5.4; 5.4 | 5.9; 5.6; 5.4 | 3.9; 3.6; 3.6 | 1.9; 1.8; 1.7 | 17; 11; 15 | 352; 375; 248 | 162; 154; 152 | 0; 0; 0 |
| Transfers | 2.6; 2.3; 2.2 | 3.0; 2.7; 2.6 | 1.9; 1.7; 1.6 | 0.60; 0.54; 0.51 | 27; 31; 24 | 737; 598; 578 | 74; 65; 64 | 0; 0; 0 |

By the median runs, a slot takes 0.81 of 0.1.0's time by default, 0.88 with uneven traffic and 0.78 beside bulk writers. No run lost a fork.

Bulk writers make validation 1.1 to 1.2 times as long, which meets the target of 1.3. Part of that row's gain is at their cost: they finish 3.1 to 3.4 writes a second, against 3.6 to 3.8 with 0.1.0.
The slot has little to spare beside them, and at commit `1003f39` it passed 6 s in two of three runs.

### Transfers on three servers

Three voters with 8 million leaves and 400 validators share the single machine, with `execution=transfers key_skew=1 pace=flat`. The spread base adds `--followers 1 --holders 6`. Each cell lists three runs, of 7 slots or of 100 short ones.
[The journal](last-write-to-commit.md) has the rooflines.

| ms | Whole | Spread | Target |
|---|---|---|---|
| Validation p50, with one builder | 384; 394; 378 | 598; 626; 629 | Half of 0.3.0's, which is 201 and 579: **missed** |
| Slot p99, with `pace=clock slot_period_ms=200 txs_per_block=1000 builders=4` | 193; 195; 188 | 619; 606; 616, and every slot missed | 70 and 150 with IFMA, which this machine lacks: not measured there |

## One block, and single operations

`forkwood timings aztec --duration-ms 1500 --repeats 3` on the single machine: the work on which Aztec's world state was measured, with 6 million leaves, over the Rust client. Two runs at commit `e6f9a50`, in turn with two of 0.1.0.
The host was busy in the first of each, when a hash took 4,000 to 4,400 ns. An earlier pair, on a still busier host, was cut off at 200 s and gave no figures.
Aztec itself was not run on this machine. With IFMA, 0.1.0 took [11 to 18 times less CPU a block than Aztec](figures-0.1.0.md#against-aztecs-world-state), against a target of 25.

| | 0.1.0 | Now | Target |
|---|---|---|---|
| CPU of a block as 400 writes and 4,000 reads, one core | 3.3; 2.3 s | 2.0; 2.1 s | |
| One 40,000-leaf batch and its roots, wall | 178; 152 ms | 125; 124 ms | |
| Committing a fork that was not published | 46; 41 ms | 132; 139 ms | |
| Executing that block and committing it | 230; 218 ms | 268; 279 ms | |
| Rewinding 1 block | 2.8; 3.0 ms | 4.8; 4.2 ms | |
| Rewinding 32 at once | 3.5; 3.2 ms | 4.0; 3.8 ms | |
| p99 of a path read beside four bulk writers | 5.2; 1.7 ms | 2.3; 3.3 ms | 2 ms: **missed** |
| The same on a one-core server | 2.0; 1.5 ms | 1.1; 1.4 ms | 5 ms: met |
| Path reads a second, 8,192 in flight | 301,000; 353,000 | 454,000; 484,000 | |
| Path reads a second, 64 in flight on one fork | 24,000; 35,000 | 37,000; 38,000 | |
| Resident memory of each further fork that holds a block | 24; 25 MB | 22; 23 MB | 30 MB: met |
| Creating a fork | 1.4; 1.2 ms | 1.6; 1.1 ms | |

Every commit is proved against its base's roots. [`publish`](../docs/reference/calls.md) starts that proof early, which is why the slot's commit is so much quicker than the one above.

`forkwood timings operations --repeats 3` at commit `1e24372`, on 8 cores with IFMA of a busy 32-core machine. Median milliseconds of one run. Each cell is for random keys, then for the slowest of
the four key shapes. The command prints the whole table.

| | Library | Client | `run` |
|---|---|---|---|
| Fork | 0.02 / 0.02 | 2.2 / 2.6 | 0.2 / 0.3 |
| Write of 27 transactions | 0.5 / 0.6 | 0.9 / 1.2 | 0.9 / 1.1 |
| Roots after it | 3.0 / 3.0 | 3.3 / 3.3 | 3.1 / 3.1 |
| Write of 8,000 transactions | 13 / 23 | 19 / 30 | 43 / 51 |
| Roots after it | 61 / 61 | 72 / 72 | 66 / 66 |
| Revert of it | 0.2 / 0.2 | 0.7 / 0.7 | 0.4 / 0.5 |
| Commit of it, not published | 98 / 98 | 153 / 153 | 89 / 89 |
| Sequential insert of 1,024 nullifiers, with witnesses | 24 / 24 | 35 / 35 | 43 / 43 |
| Batch insert of 1,024 nullifiers, with witnesses | 20 / 20 | 30 / 30 | 30 / 30 |
| 1,000 `low_leaf` on a fork | 2.2 / 4.5 | 3.5 / 4.2 | 3.8 / 5.1 |
| 1,000 `find` of nullifiers on a fork | 2.5 / 4.2 | 3.7 / 5.1 | 3.7 / 5.0 |
| 1,000 `path` at a past block | 17 / 17 | 7.8 / 7.8 | 10 / 10 |
| One `path` at a past block | 0.02 / 0.02 | 0.3 / 0.4 | 0.4 / 0.4 |

Bulk work gives way on a full machine: in an earlier run under more load, the roots of 8,000 transactions took up to 296 ms. Version 0.1.0, run just after the table's, committed random keys in 48, 71 and 53 ms, with no proof.

`forkwood timings lifecycle`, straight after each run of `timings aztec` above. Three servers hold 6 million leaves and a full window of 32 blocks:

| Seconds until the server can fork the tip | 0.1.0 | Now |
|---|---|---|
| Restart after a stop | 0.22; 0.22 | 0.27; 0.24 |
| Restart after a kill | 0.29; 0.24 | 0.29; 0.23 |
| Restart 10 blocks behind | 1.5; 1.0 | 1.6; 1.1 |
| Restart with an empty disk | 10.6; 9.3 | 8.9; 8.7 |
| Restart of the whole cluster | 1.0; 1.2 | 1.1; 0.9 |

`forkwood verify` of that state takes 4.8 to 5.0 s. [large-states.md](../docs/operating.md#a-state-larger-than-memory) has the figures for a state that is larger than memory.

## TypeScript and Aztec's interfaces

On 8 cores of a busy 32-core machine, so only the ratios count. Each cell is the median of 5 to 7 rounds, or lists all. [typescript.md](../docs/clients.md#typescript) and [aztec.md](../docs/aztec.md) have the commands.

| | Aztec | Forkwood | With 1 ms added to the round trip | Target |
|---|---|---|---|---|
| Building 8,000 transfers on an `ExecutorView`; validating them | | | 1.18 s (0.71 to 1.36); 0.59 s | 1 s: **missed** under this load |
| Public transfers a second through the adapter, in a model of Aztec's calls | 17 | 63 | 22, and 6 with 0.1.0 | 3 times 0.1.0's: met |
| Private transactions a second, the same way | 48 | 164 | 83, and 39 with 0.1.0 | The same: **missed**, 2.1 |
| A transfer in Aztec's VM over its socket | 33 ms | 14 ms embedded, 17 ms with three voters | 33 ms | Embedded twice as fast, and on a cluster no slower: met |
| Syncing 8,000 padded transactions over that socket | 10.4; 11.3 s | 0.40 s embedded (0.29 to 1.6); 0.47 and 1.2 s with three voters | 0.74; 0.77 s | Ten times as fast: met, but not in two of the seven rounds |

The builder is bound by its one thread, and took 0.81 s when Aztec's own rates were 1.8 times these. A private transaction keeps 3 of its 9 round trips and all of its hashing, so it cannot gain a factor of 3.

| Round trips | |
|---|---|
| A public transfer's 84 calls through the adapter; a private transaction's 9 | 16; 3 |
| A transaction over the socket, counted at the server | 10.3 |
| A block's reads after a dry run; with a key list | 2; 1 |
| With neither (`--set execution=transfers --set prefetch=false`, 2,000 transactions) | 6,521 for 6,521 misses. Its writes stream behind it |

Verifying 8,000 transfers on 8 million leaves, from `node dist/bench/verify.js 8000 8000000 150`. The machine had IFMA and a load of 170 to 200 on 32 cores, and its one server was a debug build.
A relay added 150 ms and did not limit the rate. Each range is of six blocks.

| In TypeScript | Fetching the witness | Its bytes | The work, nearly all of it CPU time | Target |
|---|---|---|---|---|
| A validator checks it, executes and works out the roots | 0.4 to 0.5 s, and 1.2 s the first time | 6.1 to 6.3 MB | 1.1 to 1.4 s | Within a slot: met |
| A prover checks it and gets every item's witnesses | 0.3 s | 7.8 to 8.0 MB | 2.6 to 3.1 s | 10 s: met. At 50 Mbit/s the bytes would take 1.3 s |

## Builders, provers and proposals

The first four rows are ratios to 0.1.0 in the embedded store with 12 million leaves, from `cargo run --release -p forkwood-store --example builders`. The machine with IFMA was busy, so
each figure is scaled by the hash kernel's speed in its run. [journal/builders.md](builders.md) has the roofline.

| | With IFMA | Without | Target |
|---|---|---|---|
| A builder's CPU for a block | 0.78 | 0.79 | |
| One transaction's write and roots | 0.56, and 0.67 to 0.77 through a server | 0.77 | 0.4: **missed**. Its 49 dependent hashes alone take 0.42 |
| Sequential witnesses with `roots_every=1` | 0.62, and 0.77 through a server | 0.64 | 0.6: **missed** |
| Every transaction's witnesses from one pipelined fork | 0.20 of the CPU and 0.13 of the time | 0.33 of the CPU | A fifth of the time: met with IFMA |
| Times less CPU than Aztec 4.1.2 for an unshared block, on one core | 17.4; 19.5 | | 22: **missed** |

[Proposals](../docs/clients.md#proposals), on three 4-core servers that are 3 ms apart, with 10 million leaves and blocks of 8,000 transactions:

| | Whole base | Spread base | Target |
|---|---|---|---|
| Until the next block can start, on the same fork; on a new one | 3.0; 4.8 ms | 4.4; 6.7 ms | One round trip: met |
| On another server, straight after `publish`; 0.7 s later | 270; 6 ms | 974; 5 ms | **Missed** while that server runs the block |
| A fork of a half-built block; of the tip | 3.4; 6.5 ms | 5.1; 9.4 ms | Within twice: met |
| Server CPU with `ahead=2`, against without | 1.12 | 1.13 | 1.05: **missed** here. [Quicker look-ups](proposals.md#figures) have since given 1.05 and 0.96 on one server |
| Memory of forks and proposals, by quarter of 1,000 blocks | 478, 438, 446, 459 MiB | | Flat: met. The process grew by 165 MiB, of which 91 is its hash cache |

## Witnesses

[Witnesses](../docs/clients.md#validating-without-trust) of 8,000 transfers, on a busy 32-core Xeon with IFMA where a hash took 1.8 µs. The first four rows are from `cargo run --release -p forkwood-witness --example costs -- LEAVES`, which draws its siblings at random
and stores no state. The others are from `forkwood bench --set execution=transfers --set verify=true` on three servers.

| | 8 million leaves | 2 billion | Target |
|---|---|---|---|
| Bytes; with the writes | 9.1; 10.9 MB | 17.1; 19.0 MB | 8 and 16 MB: **missed**. The siblings alone are 6.4 and 14.4 MB |
| Checking it and working out the new roots, on one core | 1.15 s | 2.05 s | 0.8 s at 8 million: **missed** |
| That, over its hashes alone | 1.10 | 1.08 | 1.3: met |
| Checking it and giving every insertion witness | 2.7 s | 4.0 s | With the next row, 10 s: met |
| Fetching it without the writes at `round_trip_ms=150`; at 50 Mbit/s too | 0.8; 2.1 s | | |
| Servers' CPU with 400 such validators, of whom 8 check, over that with forks | 1.10 to 1.13, and 1.8 with one builder in place of 30 | | 1.2: met with 30 builders. The servers send 3.7 GB a slot |

## Archives and changes

Medians from `forkwood timings archive`. The short blocks ran on a heavily loaded machine, with the live stores in memory.

| | 1,000 default blocks, on two 4-core machines | 100,000 blocks of 20 transactions | Target |
|---|---|---|---|
| A proof at the tip / at the oldest block, Rust | 0.44 / 0.39 ms, and cold 0.47 / 1.01 | 0.61 / 0.85 ms | Within three times: met. A cold block in the middle takes 4.7 times |
| The same, TypeScript | 0.56 / 0.73 ms | 1.59 / 0.82 ms | |
| `forkwood proof get` | 27 to 46 ms | 35 to 82 ms | |
| A restart | 0.8 to 1.5 s | 0.7 s | 10 s: met |
| Bytes a block | 25.6 MB | 95 kB | |

On 8 cores of a busy machine, with 2 million leaves and warm caches. Each figure is the median of one of three runs.

| A default block's `changes`, ms | Rust | TypeScript | Command line | Target |
|---|---|---|---|---|
| In the window | 15 to 18 | 57 to 64 | 61 to 63 | 100: met, but a Node.js process's first call takes 129 to 147 |
| From an archive of 46 blocks | 28 to 32 | 53 to 55 | 75, 76 and once 264 | |

One run each with a history of 22,000 blocks of 20 transactions, which is 2.0 GB. The machine's load was over 100 on 32 cores, and the servers' data was in memory.

| | Time | CPU | Peak memory |
|---|---|---|---|
| `backup` | 187 s | 171 s | 0.9 GB |
| `restore` | 80 s | 194 s | 1.7 GB |
| A second archive: the first state and 6,400 blocks, until its donor was stopped | 123 s | | 1.0 GB |
| Then closing that gap of 15,345 blocks while it served | 47 s | 288 s for both | 1.4 GB |

## Backups

8 million leaves on three holders behind three voters, all on one 32-core machine whose load was 70 to 200, with warm caches. So CPU time says more than wall time. Each figure is the range of three runs.

| | Wall, s | CPU of the commands, s | CPU of the servers, s | Hashing's share of the commands' CPU |
|---|---|---|---|---|
| `backup` | 11 to 13 | 34 to 38 | 6 to 7 | |
| `backup --share`, 12 writers | 6 to 8 | 36 to 46 | 5 to 7 | 76% |
| `restore` of those onto a voter and 12 holders | 5 to 8 | 39 to 45 | | 75% |

The shares took 69 to 77 MB each. The last column is from one run under `perf`. Separate machines, cold disks, and the slots beside a backup are not measured.

Over 11 blocks of the peak, `backup --follow` stored 1.54 MB a block, which is 0.92 GB an hour, and used under 1% of a core. Its lag was 0.9 s in the median and at most 1.5 s.
`restore` took 0.6 to 0.7 s and 1.3 s of CPU for each of those blocks, so an hour of the log takes about seven minutes.

## Beside bad neighbours

`forkwood timings neighbours --leaves 500000 --duration-ms 2000` on a quiet 32-core EPYC, with the server on 8 cores and 8 GiB. Each figure is the slowest answer in three runs, in ms.
The target is to stay within 25 ms of the idle server.

| Beside | 1 read | 100 reads | 1,000 reads | A 64-leaf insert |
|---|---|---|---|---|
| Nothing | 2.0 | 1.3 | 2.3 | 23 |
| Eight looping 40,000-leaf inserts | 4.0 | 4.9 | 4.5 | 22 |
| A frozen client, with the server at 2.8 GB | 0.7 | 3.6 | 3.9 | 17 |
| A reader at its full share | 1.5 | 2.2 | 3.8 | 19 |
| Nothing, on a spread base | 2.4 | 2.7 | 6.7 | 27 |
| A dead holder of another copy | 1.4 | 1.8 | 4.6 | 22 |

## A whole state that is larger than memory

### Folding

A block changes one record in each of about 50,000 pages. So a whole base of 4 GiB or more lets pruned layers wait, and folds them in a batch of `fold_batch_bytes`, which writes each
page once. While forks are busy, the fold keeps only 32 pages in the disk's queue, and pauses as long as it will still end before the next batch is full. After 30 s without a block, it takes whatever is waiting.

| Layers a batch, at 150 million leaves | Fold's writes a block, besides the layer's 32 MB |
|---|---|
| 1 | About 230 MB |
| 34 | 106 MB |
| 65, the default at that size with ample memory, and then 18 | 95 MB |

Layers that wait are still read, so the default batch is at most a quarter of the page cache.

### Measured

AMD EPYC virtual machines of 8 cores, whose disks give about 90,000 reads a second. The base has 150 million leaves, or 16.1 GB, and the window 32 blocks. The load is
`forkwood bench`'s default, from two more machines. For the cold rows most of the memory was taken away. One run a row, with no wrong answer in any; these machines' speed varies from minute to minute.

| | Base in memory | Slots | Slot p50, worst | Servers' CPU a slot | Read p99 |
|---|---|---|---|---|---|
| [Twelve servers, on the clock](results/cold-base.json), with default settings | 3.3 to 4.1 GB | 38 | 5.1 s, 14.3 s | 166 s | 41 ms |
| Its first 22 slots, which include a batch's fold | | 22 | 4.9 s, 6.6 s | 165 s | |
| One server with a twelfth of the load on the same machine, one slot after another | All | 5 | 1.6 s | 8.7 s | 8 ms |
| The same, cold | 3.7 to 4.2 GB | 5 | 3.0 s | 14.1 s | 12 ms |

The twelve missed no slot, and 4.3% of validators' runs were late. From slot 23 on, the host took over half of one server's cores, and its validators stayed there. Before that 1.1% were late, in two slots.
Such a server now sends them on, which has not been measured.
A program that only passes the slot's messages and reads a page for each look-up took 3.5 s on the same machines.

These were last run before the server read past the page cache, when a cold slot took about a sixth more CPU:

| Five servers, one slot after another | Base in memory | Slots | Slot p50, worst | Servers' CPU a slot | Read p99 |
|---|---|---|---|---|---|
| In memory | All | 45 | 4.1 s, 5.2 s | 83 s | 19 ms |
| Cold | 2.3 to 4.5 GB | 40 | 8.3 s, 11.3 s | 170 s | 69 ms |
| Cold, with `key_skew = 0.99` | 3.4 to 4.1 GB | 6 | 6.1 s, 6.8 s | 146 s | 54 ms |

So were two more. Beside twelve servers on the clock, a fork that read only cached leaves had a p99 of 7 to 10 ms, and a longest read in each minute of 28 to 102 ms. On the idle cluster those were 6 ms, and 38 to 46 ms.
A server that was killed under load, and started with empty caches, listened after 0.5 s and had loaded its 2.1 GB of locked pages after 3 s.

### Sizing

Computed, for the peak load on whole bases, a window of 256 and a batch of 100 layers. Nothing was run at these sizes.

| For each server | 2 billion leaves | 20 billion |
|---|---|---|
| Disk: the base, and up to 444 layers | 230 GB | 2.2 TB |
| `resident_bytes` | 30 GB | 265 GB |
| Memory: that, 3 GB for the process, 11 for the rest of the layers, and the pages' ages | 48 GB | 320 GB |
| Fold's writes a block | 130 MB | 220 MB |

| For the cluster, at either size | |
|---|---|
| Reads a slot | 1.8 million were measured on five servers, and 2.0 million on twelve, folds included. Count on 2.2 million, since a larger base hits its cache less |
| CPU | About 36 µs a read was measured on one server, on top of the work in memory. That is 83 s a slot on five servers, and each further one repeats some |
| Reads a second on each disk, to do them in half a slot | 150,000 with five servers, 60,000 with twelve, and 45,000 with twenty |
| Writes on each disk | 32,000 to 55,000 pages a block, and as many reads for them |
| Servers | Twelve of 8 cores had about a second of the slot to spare at 150 million leaves. Sixteen would leave more, but that was not run |
