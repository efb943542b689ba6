# What held when the new opening was attacked

An independent model tester ran [the new way that a block travels](opening-a-block.md) on real processes, which shared four cores of an overloaded machine. So this says nothing of its speed.

## Answers

Three voters, three followers, three holders, an archive and a mirror were compared with a lone whole server: every validator's answer, and each block's roots, changes and sampled paths on every server. **No answer differed in 105 blocks.**

Validators sent a block whole or in batches with paths, left it, or reverted, at multiples of 32 writes. Blocks had runs of leaves that were written back unchanged, a few busy keys, and padding. Publications were extended, or replaced before and after the right one, and some blocks were rewound. Servers were killed or frozen up to 200 ms into a publish. Bits were flipped in layers and extents, and a holder's files were put back by three blocks.

`forkwood bench` reached the end of its audit with divergent validators, ascending keys, reorgs with racers and building ahead, in both kinds of execution, and with verifying views and 48,000 transfers.

The runs that once passed their time limit showed no hang when they were made again. On such cores the audit alone takes 25 to 40 s, with the old design too, which is the likely cause.

## Patient hedges gained nothing

Where checkers are short of CPU, the origin repeats a third of their shares, and in some blocks nearly all. The guess was that the bound of 150 ms on a stall causes that. So the stall, and the origin's own head start, were made to grow with the time that the other slices had taken, up to 750 ms. The two rules took turns every 10 s, with 4,000 transfers on nine fork servers:

| | Blocks | Shares that the origin repeated | From the proposal to the slot's end, median |
|---|---|---|---|
| At most 150 ms | 13 | 96 of 294 | 1,564 ms |
| Growing | 13 | 102 of 303 | 1,497 ms |

It was not kept. By reading, two causes remain: the 750 ms after which a server that has no slice at all asks the next source, and the origin's own sweep of the open shares. Nothing limits how many checks the origin makes at once for others, or puts them behind the frame, which every server needs.

## What failed

[A frozen builder's server can cost over 1.5 s](bugs/frozen-builders-server-costs-over-the-limit.md).

## After the cure for late checkers

Another independent model tester read the release's changes, and ran a spread cluster and a mirror on three cores of a busy machine. **None of 181,000 answers in 583 blocks differed from a lone whole server's.**

| Mechanism | What it was crossed with |
|---|---|
| Checkers, stages and hashing behind a builder | 207 freezes, 57 kills, 32 SIGTERMs and 121 disk faults around a publish, and 26 rewinds. Also reverts, refused writes, extensions, rivals, chains of proposals and a copy of 28 holders |
| Stages that share their hashed points | 123 of those blocks, with ten validators on two servers |
| Forks that move in their first block | 97 forks and views, of which 48 moved, 9 of them with no fault. 56 had a server killed, stopped or frozen |
| Avoiding stolen servers | Readers used only the three quiet servers of six. They were served when those were frozen, after up to 3.4 s, and when they were dead |
| A fork that takes every core | Beside it, another client's short forks took a median of 8 ms as before, and at worst 25 |
| TypeScript's probe during an upload | 77 freezes in a write or a commit, each with the right block |

`expect_no_building` was only read. It gives a fork a reader's patience, and makes a write public only once a published block has all of it.

Two things failed: [a proposal's copy could skip its proof](bugs/copy-is-committed-on-a-peers-layer.md), and [extensions wait for a frozen origin](bugs/extensions-wait-for-a-frozen-origin.md).
