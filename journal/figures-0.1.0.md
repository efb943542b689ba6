# The figures of 0.1.0

What the manual said of release 0.1.0. Some of these runs have not been repeated since, and its options `--all-keys` and `--whole-keys` are gone.

At peak load every slot commits within its 6 s and no answer is wrong, but the slot **misses its targets of 2 s and 45 s of CPU**,
on separate machines and on one. With a spread base it does not fit in 6 s. [workload.md](../docs/reference/workloads.md) explains the commands.

| Machine | |
|---|---|
| **Zen 5** | 32 virtual cores of an AMD EPYC with AVX-512 IFMA, 125 GB. Its host is shared: during these runs a hash took 810 to 1,430 ns, against 730 ns at best |
| **Zen 3** | 32 virtual cores of an AMD EPYC without IFMA, 125 GB, otherwise idle |

All runs use release builds, TLS and fresh data, and unless they say otherwise a state that fits in the page cache. Zen 5 figures are of
commit `b9195a3` unless they name another. † marks a run during which other programs also used the machine.

## The slot on separate machines

Commit `a5e5b0d` with default settings. Five voters on five 8-core Zen 5 virtual machines, and the generator on two more; a request's
round trip takes 2 to 2.5 ms. The state has 112 to 120 million leaves and a full window of 256 blocks. Each row is one run, on the 6 s clock.

```sh
forkwood init --dir c --voters A B C D E --leaves 100000000     # then `found` and `serve` on each host
forkwood bench --cluster c/client.toml --meet G0:7900 --processes 2 --process K --set slots=100    # --fill-window the first time
```

| Workload | Slots | Slot p50 / p99, s | Validation p99, s | Server CPU, s a slot | Missed slots / late validators | Target |
|---|---|---|---|---|---|---|
| Default | 100 | 3.0 / 3.5 | 2.3 | 70 | 0 / 0 | 2 s, 1 s and 45 s: **missed** |
| The leader killed, the next leader frozen, then one more kill and one more freeze, each in mid-slot | 15 | 3.2 / 4.6 | 2.9 | 72 | 0 / 0 | No slot missed: met |
| `txs_per_write=[10,27,64,200] batch_jitter=0.3 key_skew=1 key_shape=clustered` | 10 | 5.0 / 7.4 | 4.2 | 89 | 0 / 80 | 1.5 times the slot: **missed**, 2.1. And the CPU: met, 1.3 |
| `bulk_forks=8` | 10 | 3.5 / 4.0 | 2.4 | 166 | 0 / 0 | Validation within 1.3 times: met, 1.06 |
| `history_readers=500` | 10 | 4.7 / 5.5 | 2.6 | 98 | 0 / 0 | Met: 1.15. Building takes 1.8 times as long |
| `reorg_every=5 racers=30`, with two rewinds | 15 | 2.9 / 3.3 | 1.9 | 73 | 0 / 0 | Met: 0.85 |
| `reorg_every=10 racers=30`, which drew no rewind | 15 | 3.5 / 3.7 | 2.4 | 80 | 0 / 0 | Met: 1.04 |
| Nothing to share, on 32 four-core servers: `divergent_share=1 diverge_at=0 hold_share=0` | 5 | 11.6 / 12.7, and growing | 11.7 | 600 | 0 / 1,750 | In time on 128 cores: **missed** |
| The same with `pace=flat` | 4 | 7.4 / 9.2 | 7.2 | 610 | 0 / 1,068 | |

No run gave a wrong answer. In the short runs p99 is the worst slot, which flatters their ratios to the default run's p99; by the medians of
validation, bulk writers cost 1.17 times and history readers 1.39. In the mixed row a quarter of the clients make 800 requests in place of 296. The last two rows had
a window of 16 blocks and 28 generator machines. Their slots all commit only because the proposer has no validator to wait for.

In the default run a build took 1.4 / 1.7 s (p50 / p99), a commit 135 / 193 ms and a validator's read 3.6 / 15 ms. Of the blocks
that reached a server, 474 were adopted, 26 pulled and none hashed again. Folding wrote 212 MB a block on each server, and the largest needed 2.4 GB. The slot is bound by
latency: the proposer and then each validator make 296 requests in a row, and the servers use under 60% of their cores meanwhile.

## The slot on one machine

Zen 5, with five servers and the generator all on its 32 cores. The targets are for five 8-core machines with the clients
elsewhere, 100 million leaves and 100 slots; the disk held five copies of 50 million. With so few slots, p99 is the worst slot.

```sh
forkwood cluster up --dir c --voters 5 --leaves 50000000 --history-blocks 80
forkwood bench --cluster c/client.toml --fill-window --set slots=25     # and --set for each setting below
```

| Workload | Slots | Slot p50 / p99, s | Validation p99, s | Server CPU, s a slot | Target |
|---|---|---|---|---|---|
| Default | 25 | 3.5 / 3.8 | 1.7 | 90 | 2 s, 1 s and 45 s: **missed** |
| Default, at the baseline commit `9277b72` | 8 | 4.1 / 4.3 | 2.0 | 98 | |
| `txs_per_write=[18,27,54] batch_jitter=0.3 key_skew=1 key_shape=clustered` | 6 | 3.9 / 4.3 | 2.5 | 101 | 1.5 times the slot and the CPU: met, 1.14 and 1.12 |
| `bulk_forks=8` | 6 | 4.0 / 4.3 | 1.8 | 170 | Validation within 1.3 times: met, 1.01 |
| `history_readers=500` | 6 | 4.7 / 4.9 | 2.1 | 117 | Met: 1.23 |

No run missed a slot, had a late validator or gave a wrong answer. In the default run:

| | |
|---|---|
| Load | 213,000 reads and 21,300 writes a second; 751 live forks at most |
| Build; commit; a validator's read (p50 / p99) | 2.0 / 2.2 s; 91 / 112 ms; 3.1 / 24 ms |
| Traffic a slot, all servers | 121 MB in, 222 MB out |
| Disk; memory of the largest server | 83.3 bytes a leaf; 3.1 GB |
| The generator's own CPU | 10.4 s a slot |

Here the slot is bound by CPU. The 30 builders share nothing and take over half of it, most of that in hashing.

## Against Aztec's world state

`forkwood timings aztec --duration-ms 3000` on the Zen 5: 6 million leaves, over the Rust client, on three servers. The ranges are of
six runs: three at `b9195a3` (two of them †), two at `bc48381` and one at `cb5f896`; rows marked * have only the last three. `@aztec/world-state` 4.1.2 ran the same work in its own
process, with no network, on 16 cores. It was measured once on a machine of this kind, which is what the targets refer to, and again on this one some
hours before Forkwood.

| | Aztec, first / again | Forkwood | Times better than the first / again | Target |
|---|---|---|---|---|
| CPU of a block as 400 writes and 4,000 reads, one core * | 17.1 s | 1.3 to 1.5 s | 11 to 13 | 25: **missed** |
| The same on 16 cores | 30.4 / 23.8 s | 1.7 to 2.0 s | 15 to 18 / 12 to 14 | |
| Its wall time | 7.0 / 5.3 s | 1.38 to 1.63 s | 4.3 to 5.1 / 3.3 to 3.8 | |
| One 40,000-leaf batch and its roots, wall | 4.3 / 3.0 s | 104 to 135 ms | 32 to 41 / 22 to 29 | 50: **missed** |
| Making a block canonical: a fork's commit, on a majority | 9.2 / 6.4 s | 64 to 69 ms | 133 to 144 / 93 to 100 | 100: met against the first |
| The same with the block's execution, which Aztec's includes | | 133 to 143 ms | 64 to 69 / 45 to 48 | |
| Rewinding 1 block, or 32 at once | 5.3 / 4.0 s a block | 3.7 to 6.7 ms | over 790 / 590 | 200: met |
| p99 of a path read beside four bulk writers | 2,020 / 1,480 ms | 0.8 to 1.5 ms | over 1,300 / 980 | 2 ms: met |
| The same on a one-core server | | 3.1 to 3.9 ms | | 5 ms: met |
| Path reads a second, 8,192 in flight on 32 forks, while the hash cache fills | 66,700 / 49,400 with 64 in flight | 1.56 to 1.84 million | 23 to 28 / 32 to 37 | 30: **missed** against the first |
| The same with no hash cache | | 815,000 to 963,000 | 12 to 14 / 16 to 19 | |
| Path reads a second, 64 in flight on one fork | 66,700 / 49,400 | 55,000 to 69,000 | 0.8 to 1.0 / 1.1 to 1.4 | |
| Resident memory of each further fork that holds a block * | 301 / 308 MB | 30 to 34 MB | 9 to 10 | 30 MB: **missed**, barely |
| The same for the first eight, with what the allocator keeps for its threads | | 62 to 73 MB | 4 to 5 | |
| A fork when others hold its block, as the server counts it | | 102 kB | | 200 kB: met |
| Creating a fork | 5.1 / 4.1 ms | 1.1 to 1.7 ms | 3 to 4.5 / 2.5 to 3.6 | |

A block takes roughly 500,000 hashes when paths are read between its writes, which on this host is about half of its CPU, and alone nearly all that the target allows.

## Through Aztec's interface

Zen 5 †, commit `547a1af`, at a load so high that only the ratios count. In `clients/typescript`, `npm run bench -- 1000 3` runs
padded blocks of 1,000 transactions on Aztec's world state in its own process, and on the adapter with three local voters. Median ms:

| | Aztec | Forkwood |
|---|---|---|
| Build a block with witnesses | 12,690 | 3,774 |
| Sync it; unwind it | 1,551; 102 | 247; 12 |
| Fork and close | 8.3 | 4.4 |
| 2,000 paths on a fork, one at a time; 64 at a time | 406; 128 | 245; 58 |
| The same, 64 at a time, through `getCommitted()`, which asks for the tip first | 124 | 181 |

`node dist/bench/padding.js 8000 6` compares blocks of 8,000 transactions with the same blocks padded to 64 notes and 64 nullifiers each:

| | Unpadded | Padded |
|---|---|---|
| Server CPU a block, two runs † | 328 and 391 ms | 773 and 522 ms |
| Layer | 7.9 MB | 20 MB |
| Base, for each real leaf | 71 bytes | 380 bytes |
| Received, for each real leaf | 32 bytes | 1,026 bytes |

## Without AVX-512 IFMA

On the Zen 3 a hash takes 3,340 ns with the AVX2 kernel, and 6,870 ns without vectors. Three servers and the generator share its 32 cores,
with 30 million leaves. Each cell is the range of three runs of two slots, which alternated between the commits.

```sh
forkwood cluster up --dir c --voters 3 --leaves 30000000 --history-blocks 4
forkwood bench --cluster c/client.toml --set pace=flat --set hold_share=0 --set slot_period_ms=30000 --set slots=2
```

| Workload | Slot p50 at `7bf1022`, s | Server CPU a slot, s | At `3073b3a`: slot | CPU |
|---|---|---|---|---|
| Default | 5.3 to 5.7 | 151 to 158 | 9.4 to 10.4 | 225 to 238 |
| `txs_per_block=2000 builders=20 validators=150`, as are all the rows below | 0.96 to 1.04 | 25 to 27 | 1.8 to 2.0 | 35 to 38 |
| `witness=sequential` | 3.2 to 3.4 | 57 to 59 | 4.5 to 4.9 | 83 to 86 |
| `revert_share=0.3 key_shape=ascending` | 0.62 to 0.64 | 15 | 0.93 to 1.13 | 20 to 21 |
| `txs_per_write=[2000] reads_per_write=300` | 0.49 to 0.76, and 1.5 at worst | 17 to 19 | 1.1 to 1.2, and 1.4 at worst | 33 to 35 |
| `roots_every=1 pipeline=0` | 1.1 to 1.2 | 26 to 27 | 3.1 to 3.5 | 32 to 38 |
| `divergent_share=0.3 key_skew=1.1 key_shape=clustered` | 1.1 to 1.2 | 29 to 30 | 1.5 to 1.6 | 35 to 40 |
| `bulk_forks=4` | 1.1 | 28 to 33 | 2.9 to 4.1 | 105 to 122 |

In the last row the bulk writers also get far less done than at the older commit.

The default slot only just fits on 32 such cores. With 50 million leaves and a full window of 16 blocks, over three alternating runs of three slots:

| Commit | Slot p50; worst | Server CPU a slot |
|---|---|---|
| Baseline `9277b72` | 11.3 to 11.9 s; 12.2 s | 256 to 272 s |
| `9193d54` | 5.4 to 5.7 s; 5.8 s | 140 to 146 s |

## The size of the state

One server, with a window of 4 blocks. CPU is that of a slot divided by its builders, and so includes a share of a commit.

```sh
forkwood cluster up --dir c --voters 1 --leaves N --history-blocks 4
forkwood bench --cluster c/client.toml --set pace=flat --set slots=6 --set builders=4 --set validators=0 --set hold_share=0
```

![CPU for one block, by the size of the state](images/cpu-by-size.svg)

**Warm.** An 8-core Zen 5 virtual machine at commit `92f24b0`, with the mean of two runs; and the Zen 3 at `547a1af`, whose hash took 1.6 times as long as today's, with 8 builders and 2 slots.

| Leaves | Bytes a leaf | Zen 5: seeding | CPU a block | Build time | Zen 3: seeding | CPU a block | Build time |
|---|---|---|---|---|---|---|---|
| 1 million | 81 to 83 | 1 s | 1.0 s | 0.7 s | 1 s | 3.9 s | 2.7 s |
| 10 million | 83.0 | 3 s | 1.3 s | 0.9 s | 5 s | 5.2 s | 3.7 s |
| 100 million | 83.5 | 28 s | 1.5 s | 1.0 s | 52 s | 6.2 s | 4.4 s |
| 250 million | 83.9 | 76 s | 1.6 s | 1.1 s | | | |
| 600 million | 84.2 | | | | 284 s | 6.2 s | 4.3 s |

That is 1.6 times across either range, against a target of 2, and under the target of 85 bytes a leaf (Aztec: 611). A restart took 0.1 to 0.2 s
at every size.

**Cold.** A one-core Zen 5 virtual machine with 3.9 GiB, at commit `92f24b0`, with the generator on another. The large state is 21.8 GB, or
5.2 times the memory; the page cache was emptied first, and reads are uniform. Medians of 2 to 4 slots.

| | 10 million leaves | 258 million |
|---|---|---|
| One builder: build time; CPU a slot | 2.8 s; 1.8 s | 6.9 s; 5.1 s |
| Four builders: build time; CPU a block | 7.5 s; 1.7 s | 19.3 s; 4.1 s |
| One builder and 8 validators: slot; CPU a slot | 4.7 s; 3.0 s | 11.6 s; 8.4 s |
| A warm path read on another fork, p50 / p99: idle | 4.3 / 9 ms | 4.8 / 14 ms |
| The same beside the four builders | 4.3 / 21 ms | 6.5 / 27 ms |

So a state far beyond memory costs 2.5 times the time and CPU, but its cold reads hold up another fork little more than warm ones do.

## Single operations

`forkwood timings operations` on the Zen 5, 6 million leaves, median milliseconds. Each cell is for random keys, then for the
slowest of the four key shapes. The command prints the whole table.

| | Library | Client | `run` |
|---|---|---|---|
| Fork | 0.01 / 0.03 | 3.5 / 3.5 | 0.4 / 0.4 |
| Write of 27 transactions | 0.49 / 0.79 | 1.2 / 1.2 | 1.2 / 1.2 |
| Roots after it | 4.1 / 4.1 | 5.2 / 5.2 | 5.0 / 5.0 |
| Write of 8,000 transactions | 14 / 28 | 21 / 36 | 52 / 58 |
| Roots after it | 34 / 34 | 44 / 44 | 34 / 34 |
| Revert of it | 0.15 / 0.20 | 0.8 / 0.9 | 0.6 / 0.7 |
| Commit of it | 58 / 58 | 88 / 88 | 68 / 68 |
| Sequential insert of 1,024 nullifiers, with witnesses | 57 / 57 | 64 / 64 | 80 / 80 |
| Batch insert of 1,024 nullifiers, with witnesses | 39 / 42 | 49 / 49 | 58 / 58 |
| 1,000 `low_leaf` on a fork | 4.2 / 5.2 | 4.9 / 4.9 | 5.2 / 6.2 |
| 1,000 `find` of nullifiers on a fork | 7.5 / 11 | 6.7 / 11 | 9.8 / 11 |
| 1,000 `path` at a past block | 2.6 / 2.6 | 8.6 / 8.6 | 13 / 13 |
| One `path` at a past block | 0.04 / 0.04 | 0.32 / 0.38 | 0.42 / 0.43 |

`forkwood timings lifecycle`, on three servers with 6 million leaves and a full window of 32 blocks:

| Until the server can fork the tip | |
|---|---|
| Restart after a stop or a kill | 0.53 s |
| Restart 10 blocks behind | 1.8 s |
| Restart with an empty disk | 7.4 s |
| Restart of the whole cluster | 0.9 s |

`forkwood verify` of that state takes 2.4 s.

## Spread base on separate machines

**It stores 2 billion leaves and gave no wrong answer, but it misses the 6 s deadline of the default workload.** On four-core machines a slot takes 7.5 to 8.5 s,
against a target of 3.5 s. [The run on 998 machines](#the-whole-network-on-998-machines) has five copies, with larger machines for the clients.

The servers were Zen 5 virtual machines, each with 4 cores, 16 GiB and 24 GB of free disk, on which a hash took 1,100 to 1,900 ns. 33 of them held three copies, and the generator had 28 or 29 more.
Round trips took about 2 ms, through tunnels that use the servers' own cores. Their kernels evict idle pages, so a uniform read is often cold even where memory would suffice.
With so few slots, the slowest stands in for p99.

```sh
forkwood init --dir c --voters A B C --followers ... --parts 11 --all-keys --leaves 2000000000    # or --whole-keys
forkwood bench --cluster c/client.toml --meet G0:7900 --processes 29 --process K --fill-window --set pace=flat --set slots=6
```

| Servers | Pace | Slots | Slot p50 / max | Build / validate p50 | Server CPU a slot | No commit within 6 s |
|---|---|---|---|---|---|---|
| `--all-keys`, with 30 more for the clients. Commit `6ede5a4`, a window of 32 | Flat | 6 | 7.6 / 8.5 s | 3.3 / 4.3 s | 417 s | **6** |
| The same, with the generator on those 30 and `prefer` set to its own host | Flat | 5 | 7.5 / 8.3 s | 3.1 / 4.4 s | 387 s | **2** |
| `--whole-keys`, the 33 alone. Commit `f79100a`, a window of 80 | Every 12 s | 7 | 8.0 / 8.7 s | 3.7 / 4.4 s | 344 s | |
| The rest of that run, with a holder destroyed and then rebuilding | Every 12 s | 38 | 9.3 / 11.7 s | 4.2 / 4.9 s | 386 s | |
| The same servers, while a holder was rebuilding | **Every 6 s, the default** | 4 | 12.5 / 16.0 s | 7.3 / 4.7 s | 386 s | **4**, one with none at all |

Every window was full and folding. A slot that overruns makes the next one build twice, which is why the last row is the slowest. On machines this small,
where a server's 20 GB of keys do not fit its memory, `--all-keys` gains little for its 30 extra servers.

| | |
|---|---|
| Disk | 84.5 bytes a leaf in each copy, or 105 with whole keys. All keys take 20.7 GB |
| Memory of the largest server, besides the page cache | 2.1 GB with `--all-keys`, and 3.2 GB in the other runs |
| Seeding | About 9 min for `init` on 8 cores, then under 3 min for `found` on all servers at once |
| A holder destroyed under load, at `f79100a` | 17 forks lost and started again |
| Its parts rebuilt on an empty machine | Serving after 2 min, and whole after 8 min 37 s, all but the last 1.5 min under load |

## On many machines

On 998 machines no answer was wrong, and the chain went on through the loss of its leader and of a copy of the base. But **2 billion leaves in a spread base do not keep a 6 s slot:**
a slot is two chains of 296 requests, and each request waits for the client's round trip and for one more to the holders.

All machines here are Zen 5 virtual machines with 4 GiB a core and 24 GB of free disk. A round trip takes about 2 ms, through tunnels that use the machines'
own cores, and their speeds differ by up to 2 times.

## The whole network on 998 machines

Commit `6ede5a4`. The window of 72 blocks was full and folding.

| Machines | Cores | Role |
|---|---|---|
| 55 | 4 | Five voters and 50 followers, which hold 2 billion leaves in five copies and take no clients |
| 24 | 8 | Followers with all keys, on a RAM disk, which take the clients. A hash took 1,200 to 1,800 ns |
| 917 | 1, but for nine | The generator. Each builder and each of 400 validators has a machine, and history readers have the rest |
| 2 | 1 | Idle |

```sh
forkwood init --dir c --voters A B C D E --followers ... --parts 11 --all-keys --leaves 2000000000
# `client_share_percent = 100` in each server.toml. `liveness_ms = 3000` in client.toml, since this network can delay a first packet by seconds
forkwood bench --cluster c/client.toml --meet G0:7900 --processes 917 --process K --record history.jsonl \
    --set pace=flat --set slots=10 --set history_readers=480
forkwood chaos --check history.jsonl
```

| Load | Pace | Slots | Slot p50 / max, s | Server CPU, s a slot | Missed slots | Late validators | Target |
|---|---|---|---|---|---|---|---|
| The peak | Flat, with a deadline of 6 s | 10 | 7.0 / 8.6 | 464 | 2 | 22% | No slot missed, and 3 s: **missed** |
| With failures | Every 11 s | 9 | 8.1 / 14.0 | 815 | 0 | 1.06% | Every slot commits, and the history passes: met at this period, not at 6 s. 1% late: **missed** |
| 4,000 validators | Flat | 2, both of the warm-up | 9.5 and 10.2 | | Both, by a 6 s deadline | | No slot missed: **missed** |

These runs are short, so the slowest slot stands in for p99. On a 6 s clock an overrun would delay the next slot too, and more would be missed.
The first two gave no wrong answer, and their histories passed the checker, which here [covers the chain but not the leaves](../docs/reference/workloads.md). The third was stopped before its audit.

**The peak** was 225,000 reads and 17,700 writes a second on up to 994 forks; the brief's 20,000 writes need a 6 s slot. At p50 a build took 2.8 s, validation 4.0 s, a commit 228 ms, a validator's
read 7.5 ms and a history reader's 5.7 ms. Validation includes the time in which the holders fetch the block's layer, after its commit. The servers used a sixth of their cores.

**The failures** were `bulk_forks=8 abandon_share=0.05 reorg_every=5 racers=30`, which drew one rewind, with 470 history readers. The leader lost power for a minute, and for about as long
another copy's 11 servers were cut off. Only the leader's log was on a disk that lost its unsynced writes. No builder or validator lost a fork. Slots took 6.7 to 9.6 s meanwhile. The slowest, with all
the late validators, came as the network healed and those 11 fetched the layers that they had missed.

**A new follower** on an empty 8-core machine, while the cluster was idle, served after 7 s and had all 72 layers after 32 s. Its 20 GB of keys took 7.7 min.

**More validators.** At commit `a5e5b0d`, 65 servers with `--whole-keys` and 384 cores took 12,000 validators from 39 machines. Nothing broke and no answer was wrong: validation grew in
proportion, to a slot of 37 s at about a million reads a second. The generator's machines were the busiest.

## Unshared load against the number of servers

Two-core servers with a whole base of 20 million leaves, five of them voters, and a window of 8 blocks. One builder is followed by N
validators that each execute a block of their own. The load that fits is the N at which the median slot takes 6 s, on a line through two runs of
four or five slots. The servers are from about `92f24b0`, before the latest speed work, with the placement of `e4fdab0` and, on the right, of `7cb867d`.

```sh
forkwood bench --cluster client.toml --fill-window --set pace=flat --set builders=1 --set validators=N \
    --set divergent_share=1 --set diverge_at=0 --set hold_share=0
```

![Unshared executions that fit in a slot, by the number of servers](images/load-by-servers.svg)

| Servers | N: median slot, s | Fits | Of linear | Before forks were weighed by speed | Fits | Of linear |
|---|---|---|---|---|---|---|
| 5 | 20: 6.3, 25: 8.1 | 19 | | 20: 5.4, 30: 7.1 | 23 | |
| 10 | 30: 5.8, 40: 6.4 | 33 | 88% | 40: 5.9, 60: 8.2 | 41 | 88% |
| 20 | 60: 6.3, 80: 6.8 | 50 | 65% | 80: 7.2, 120: 9.3 | 59 | 63% |
| 40 | 120: 6.1, 160: 7.3 | 117 | 77% | 120: 6.1, 160: 7.8 | 117 | 62% |

The target of 80% is **missed**. Only the last row had the same machines in both series, so the difference in the first is luck. The slot waits for the
slowest server, and a larger cluster has a slower one: an execution cost 1.1 to 2.1 s, depending on the machine. The mean grew from 1.4 s on 5 servers
to 1.6 s on 40.
