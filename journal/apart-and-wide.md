# Clients apart, and 20 billion leaves

## The questions

Written before any machine was borrowed. About 100 core-hours were left for both runs.

1. What does the default take on the clock in the older layout, with one-core holders and no server on a client's machine? It took about 7 / 8.6 s at a third of the peak in 0.4.0, and the target is 4.5 / 6.
2. Can 20 billion leaves be seeded, founded and served at all, and is every answer right? [Nothing was seeded at full size](seeding-by-the-holders.md#tried).
3. Do even transfers keep a p99 of 3 s there, from cold caches? [One machine](wide-copies.md) has no disk to wait for, and its packets cost nearly nothing.
4. Do the default and the pipelined clients take the 16 and 5.6 s that a model gives them at that width?

A miniature of a dozen machines comes first. It asks how much disk and memory a holder really has, and how long a full share takes to seed and to open.

## Which state

Three copies of 20 billion leaves would cost about 540 core-hours. The rest buys some 140 one-core holders.

| Option | It answers | It leaves open |
|---|---|---|
| Three copies of 6.6 billion | A holder's loss and healing, and the choice among copies | The width and the size, which are the questions |
| Two copies of 10 billion | A holder's loss | Half of the width. And the chain needs both copies of an extent to drop a layer |
| **One copy of 20 billion** | Chosen. The full width, the full top levels, the planner's full map, and founding through a gatherer | A loss, which [ran on such holders](large-run.md#failures) at 2 billion. Every round waits for the slowest holder, and one vanished machine ends the run |

The two runs share machines. The wide state's holders seed beside the narrow one's. Before their servers start, they carry the first run's clients.

## The machines

The program is `04c172ee`, a release build with LTO. Each client had its own identity. The machines are virtual, on shared hosts, with IFMA, and talk through tunnels that use their own cores. All of it took 98 core-hours.

| | Apart | Wide |
|---|---|---|
| State | 2 billion leaves in four copies of 15 | 20 billion in **one** copy of 143 |
| Holders | 60 of one core and 4 GiB | 143 alike |
| Fork servers | 18 of four cores. Three vote, and all take clients | Three voters of eight cores for the validators, and ten followers of four |
| 10 builders | Each on a one-core machine | Each beside its own follower |
| Validators | 134, on 126 one-core machines | 400, **on the holders' machines** |
| Window | 72, full | 16, with `finalize_lag=8`. It began empty, and 14 GB were folded during run 3 |
| Idle round trip, median, ms | 2.3 for builders, 2.5 for validators, 2.7 to holders | 2.7 |
| Stolen from holders, %: mean and worst | 5; 24 | 5; **42** |
| From fork servers | 8; 25 | 7; 28 for builders'. 9 for voters, and 16 while validating |

The older layout had 13 holders a copy. Told of these machines, `init` asks for 15. The seven slowest machines were still seeding, and carried no client in run 1.

## Every run, in order

| | State | Load | Slots | Missed | p50 / worst, s | Target, s | The limit, s |
|---|---|---|---|---|---|---|---|
| [1](../docs/results/network-apart.json) | Apart | Default, on the clock. 28 committed | 30 | **26** | **7.7 / 13.6** or more | 4.5 / 6 | 3.1 |
| [2](results/apart-transfers.json) | Apart | Skewed transfers, one slot after another | 8 | 0 | 1.3 / 2.0 | | About 0.45 |
| [3](../docs/results/network-wide.json) | Wide | Even transfers, on the clock, from cold caches | 40 | **0** | **2.5 / 9.1** | 3 for p99 | About 0.45 |
| [4](results/wide-pipelined.json) | Wide | Pipelined, with 134 validators, one slot after another | 4 | 0 | 4.9 / 6.0 | | |
| 5 | Wide | Default, likewise. **Stopped after its warm-up,** with no report | 3 | 3 | **37.2, 41.0 and 39.5** | | 2.5 |

**Both targets are missed.** In run 3, twelve slots took over 3 s, and the second worst 3.7. Two of run 4's three warm-ups missed, with 6.6 and 7.2 s.

Runs 1 to 4 ended their audits with no wrong answer. Run 3's checked 286,827 answers in nine views. Seven further views had been pruned by the time that it came to them. **Run 5 was not audited,** since the machines' time was spent. All five histories pass the checker. The audits of runs 1, 3 and 4 ran beside the next run. No machine was lost, and no fault was tried.

The default's limit is 296 of each round trip in its chains, four apart and three wide, and 0.1 s for hashes. That of transfers is [the first run's](where-the-time-goes.md#every-run-in-order), and counts no disk.

## Where the time goes, apart

| ms | All | The client's network | To leave | In flight | At the holder | Look-ups | Hashing | For a core |
|---|---|---|---|---|---|---|---|---|
| The proposer | 2,824 | 913 | 82 | 866 | 236 | 250 | 210 | 283 |
| The mean validator | 3,258 | 1,085 | 361 | 1,330 | 241 | 112 | 11 | 142 |
| The slowest validators | 4,556 | 2,277 | 264 | 1,559 | 219 | 178 | 16 | 155 |

The mean finished slot is 8.7 s, or 5.6 over its limit:

| s | What |
|---|---|
| 1.7 | The mean validator beyond its round trips. Half of that is the wire under load |
| 1.4 | Starting late. Without that, the proposer's chain and the validation take 7.2 s at the median, and 5.3 at best |
| 1.25 | The proposer beyond its round trips and hashes |
| 1.25 | The validators' tail. The slowest lose nearly all of it on the way to their server |

Holders were 40% busy, and the busiest 61%. Fork servers were 27% busy. So the machines still wait.

**Wrong guess: that the changes since 0.4.0 would show here.** Its [rehearsals](rehearsals.md#the-third-rehearsal) took 6.6 to 7.1 s one slot after another, with a mean validator of 3.1 s. These hosts are others, the copy is wider, and late slots overlap, so the two cannot be ranked. But this layout does not hold the clock with such clients. With transfers it has 4 s to spare.

## Where the time goes, wide

Run 3's mean slot is 2.76 s:

| s | What | The measurement |
|---|---|---|
| 1.16 | The build | 0.83 is the client's turn, which has its view's 22 round trips. A holder reads 2,900 pages meanwhile, and the busiest 7,300, at 0.6 ms each. Holders are 22% busy |
| 1.19 | The quorum | The block opens after 0.64 s, of which the origin has its proof after 0.08. Each voter sends 250 MB in this half of the slot, and is 24% busy |
| 0.25 | The last votes | 0.16 of it is slot 30 |
| 0.17 | `publish`, gossip, the commit and the last server | |

The servers used 141 s of CPU and sent 1.7 GB a slot. The first warm-up, with nothing cached but the indexes, took 2.6 s.

**Slot 30 took 9.1 s, though it committed after 2.5.** 54 validators spent 7.5 s in the client's turn, and the other 346 were done in 0.9. The run's validators had 258 misses, where a validator with its key list has none. So it seems that these 54 got no list. `load_named` then loads nothing, and each makes its own dry runs. That fits the counters: one voter sent over 180 MB/s for seven seconds, while another had 20 to 50% stolen. **Why they got none was not traced.** The report does not name a view's server, and those two voters' logs of that moment were not kept.

**Wrong guess: that the default would take about 16 s.** That model had three copies and 24 or more servers for validators. Here a build took 13 to 20 s, or 56 ms a request, on machines that were 16% busy. Three holders had 45 to 52% stolen. A round waits for every holder that it asks, and there was no other copy to turn to. That is the likely cause, but without a report it is not shown.

**Three servers are too few for clients that read by themselves.** In run 4, one took 110 of the 134 validators and one none. They took 3.3 s on the full one, and 1.7 on the other. At one look in run 5, a single server had 130 forks. The probe called each of the three slow at some time, which sends its clients away. More would hardly help, since validators [gather](placement.md#gathering-when-fork-servers-are-not-holders) on two to four servers of a copy. So a wide state needs its further copies for speed too.

## Seeding and room

| 20 billion leaves on 143 holders | |
|---|---|
| Hashing and writing a share | 335 s at the median, and 481 at worst. The shares that cost most went to the machines that hashed quickest |
| From the last share until all holders were founded | 6 s |
| Founding a fork server from the gatherer | 7 s |
| Starting a holder with cold caches, which reads and locks its index | 2 to 4 s |
| A holder's disk | 10 to 17 GB. The copy has 2.18 TB, or 109 bytes a leaf |
| Its memory | 1.2 to 2.4 GB locked, and 0.4 to 0.6 of its own. With three validators beside it, 0.85 GB or more was still available at the end |
| A fork server's memory | 3.4 GB at most, by the reports |

- **A machine of 4 GiB has 3.89,** which is 13 extents and not 14. So the planner asks for 143 holders a copy, where [it said](seeding-by-the-holders.md#capacity) 141.
- **At the least width, trees are mixed.** 106 holders have public data, where 40 would do, so its keys go to that many. It was not run otherwise.
- **The least width has no room.** `status` gave 0.1 days, and said to add holders.
- **Seeding is hashing,** for three quarters of its time. In the miniature, on older processors, an extent of notes took 32 s, of nullifiers 70 and of public data 100. The large run's machines were about 1.6 times as quick.

The miniature had eleven machines and 290 million leaves. Its two runs, of 3 and 14 small slots, missed none and had no wrong answer.
