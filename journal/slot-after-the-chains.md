# The slot after the work on its chains

cd8b2a00 and b888ad76 ran in turn, three times each, as release builds on a quiet machine of 32 cores without IFMA. The servers and the generator shared it. **No answer was wrong, and all four targets of 0.6 are missed.**

Each commit ran its own generator. With transfers, the new one names its key list in the proposal and opens its views at the known tip, so that row has the clients' changes too. Each load had a new cluster:

```sh
up() { forkwood cluster up --dir c --voters 5 --holders 24 --leaves 8000000 --history-blocks 4 "$@"; }
slots() { forkwood bench --cluster c/client.toml --yes --fill-window \
  --set={pace=flat,hold_share=0,history_depth=2,finalize_lag=2} "$@"; }
up;               slots --set={slots=6,key_skew=0.8}
up --followers 7; slots --set={slots=8,execution=transfers,key_skew=1}
```

| Each run, in ms | Commit | Slot p50 | Worst slot | Build | Validate | Servers' CPU, s | Sent, MB |
|---|---|---|---|---|---|---|---|
| Default at the peak | Old | 7,962; 7,645; 7,427 | 8,255; 8,138; 8,531 | 4,104; 4,117; 3,959 | 3,708; 3,593; 3,468 | 206; 200; 201 | 1,935; 1,940; 1,996 |
| | New | 6,256; 6,164; 6,221 | 6,858; 6,348; 6,401 | 3,761; 3,727; 3,756 | 2,482; 2,453; 2,507 | 159; 156; 156 | 1,776; 1,748; 1,733 |
| | Ratio | **0.81** | 0.80 | 0.92 | 0.69 | **0.78** | 0.90 |
| Transfers, twelve fork servers | Old | 3,618; 3,556; 3,656 | 4,040; 4,765; 4,149 | 2,243; 2,194; 2,356 | 1,451; 1,315; 1,537 | 106; 111; 111 | 1,854; 1,853; 1,817 |
| | New | 2,547; 2,670; 2,592 | 3,065; 3,017; 3,063 | 1,922; 2,172; 1,942 | 623; 549; 602 | 72; 75; 73 | 1,873; 1,768; 1,843 |
| | Ratio | **0.72** | 0.64 | 0.87 | 0.41 | 0.66 | **0.99** |

Ratios are of the medians, and for the worst slot of the worst. The host held back 0.5% of the CPU in the first old run, 0.2% in the second, and next to none in the rest. Against the third old run alone, the default's slot is 0.84.

## What the phases say

The changes were timed together, so what follows is read from the phases, and no switch confirmed it. Figures are medians of the three runs, in ms.

### The default

[The last comparison](slot-after-the-cliffs.md) had the slot at 0.91, validation at 3.0 s and the build unmoved. So the later changes took about 0.5 s from validation and 0.3 s from the build.

| Part of a chain | Proposer | Mean validator |
|---|---|---|
| Network, with the wait until either end notices | 221 → 228 | 1,220 → 849 |
| Waiting for a core | 735 → 685 | 1,009 → 382 |
| To leave | 123 → 116 | 415 → 286 |
| In flight | 188 → 85 | 527 → 448 |
| At the holder | 75 → 58 | 101 → 45 |
| Look-ups | 479 → 383 | 273 → 300 |
| Hashing | 2,284 → 2,197 | 137 → 61 |

- [One encoding](one-encoding.md) and [the holders' threads](holders-and-their-disks.md): a validator's time at holders is less than half.
- [The beat](the-beat.md): its rounds wait 31% less to leave. The new beat had not been timed with full cores, and shows no loss there.
- [Moves](moves.md): a run rebuilt 413, 360 and 249 forks, and not 2,892, 1,734 and 3,000.
- [Reply by reply](reply-by-reply.md) needs an idle core, and there is none. The proposer's hashing fell by 4%.

**The limit is still CPU.** The servers' 156 s and the generator's 11 are 5.2 s of 32 cores. The build is 30 builders hashing different blocks at 3.4 µs a hash. With validation at no cost at all, the slot would be at 0.49, so 0.6 leaves the validators 0.8 s.

### Transfers

| Step | Build | Publish | Gossip | Quorum | Commit | Forkable |
|---|---|---|---|---|---|---|
| Old | 2,137 | 208 | 75 | 1,200 | 33 | 77 |
| New | 1,963 | 38 | 79 | 475 | 25 | 6 |

- [Hashing a block once](hashing-a-block-once.md) has most of the gain. A validator's own turn, which holds its wait for the values of the key list, fell from 842 to 260. The block can be forked everywhere almost as soon as it commits.
- [Building through a view](building-through-a-view.md): the proposer's writes take 0 to 6 rounds, and not 64. Its reads now do that fetching, so the build fell by only 8 to 13%, and one new run was about as slow as the old.
- Naming the key list shows nothing in gossip, as all clients are in one process. The generator's CPU rose from 6.8 to 8.1 s a slot.
- **The bytes did not fall.** The 0.86 in the entry on hashing once was with one builder and 24 validators. Here eleven layers are at most 0.4 GB of the 1.8, by arithmetic. So no smaller layer can meet the target. The rest was not split: the holders' replies to 30 builders, and the values for 400 validators, are the places to look.
