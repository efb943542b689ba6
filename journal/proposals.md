# Proposals

**Question.** A pipelined chain builds block N+1 before N is committed. Every such fork was `stale_base` once N won, and replaying two pending blocks of 8,000
transactions took 0.67 to 0.95 s. How can a chain build on uncommitted state, from any server?

| Choice | Taken | Against |
|---|---|---|
| What a proposal is | A `Block` whose reads go to the cursors at which its fork was sealed | A fork that carries a stack of sealed cursors. That needs second forms of sharing, publishing, proving and prefetching. Behind a block, a proposal's forks get all four as they are |
| When its parent commits | The new block takes over the proposal's trails and answers its reads | Moving each descendant to the new block, which means writing and hashing it again, or keeping the ancestors, which grows for ever |
| The rule | The log entry has the proposal's id and its parent's, and the chain maps ids to blocks | Roots, which let a child win on its parent's twin. A field in the header, which would change every header's form and tell a client nothing that `GetProposal` does not |
| Ids | Their own, starting with the sealing server | Attempt ids. An attempt has one verdict for good, but a proposal that is refused before its parent commits must be able to win later |
| `seal` on the wire | A request, like `commit` | An op among others. A seal has a commit's rule about unheard refusals, and changes the base of all behind it |
| Reaching other servers | A server fetches the description when an id is first named, and finds the content where the publication left it | Sending the proposal in the publication. A publication may be skipped or lost, so the fetch is needed anyway |
| Copies | Two peers fetch it in the background | Waiting for them in `publish`, which would put a block's proof and transfer before the next block's start |
| Leases | One for each identity on each server | One for the proposal. Then a reader could keep alive what its maker is charged for, or end what another relies on |

`leaf_block` on a fork of a proposal answers for the committed block that was under it when it was opened. Otherwise a parent's commit would change an answer.

A proposal pins the committed block under it, and has no deadline of its own: the pin's deadline and budget already keep anything from stalling pruning.


## Figures

Three servers and a generator on VMs of 4 cores, about 3 ms apart, with 10 million leaves and blocks of 8,000 transactions, built without LTO. The spread base has two
holders a copy, two to a VM. Times are medians from `cargo run --release --example proposals`, with two proposals pending.

| ms | Whole | Spread |
|---|---|---|
| Seal after the roots, when the same fork can start the next block | 3.0 | 4.4 |
| A fork of it on its server | 4.8 | 6.7 |
| Publish | 31 | 60 |
| A fork on another server right after that, which waits while that server runs the block | 270 | 974 |
| The first fork on another server 0.7 s later | 6.2 | 5.3 |
| A fork of a half-built block; of the tip, which also asks the leader | 3.4; 6.5 | 5.1; 9.4 |
| Five transactions and the roots on each of those | 4.3; 4.6 | 7.8; 7.5 |

| Server CPU a block, in s, from two runs each of `bench` | `ahead=0` | `ahead=2` | Ratio |
|---|---|---|---|
| Whole, 10 builders and 133 validators | 27.7, 29.6 | 32.5, 31.8 | 1.12 |
| Whole, 1 builder and 3 validators | 9.6, 10.9 | 11.7, 11.1 | 1.11 |
| Spread, 10 builders and 133 validators | 64.0, 62.9 | 71.5, 71.5 | 1.13 |

The aim was 1.05. A read or a hash asks each pending proposal before the block, where a committed block has one shortcut table and one key index for all its layers. In a
profile on one machine, where the ratio was 1.17 to 1.24, finding siblings in the proposals' overlays took 4% of the time, and their keys and leaves 2%. Sharing the way down between
neighbouring siblings saved little. Two things were then added:

- **A table of changed nodes** for a proposal's upper levels: a bit for each node, and the hashes in order. Its lowest row is sparse, so it rules out most lower nodes too. It is made when a fork first asks for many.
- **A filter of gaps** for each segment of a trail: one bit for each range of keys whose low leaf the segment may have added. A filter of keys would not do, since most keys that are looked up are absent.

| Samples that `ahead=2` adds, for each 1,000 in the hash kernel's rounds | Before | After, two runs |
|---|---|---|
| Finding siblings in proposals | 134 | 57; 46 |
| Searching their keys | 78 | 9; under 12 |
| Their leaves, and the paths of reads | 29 | 27; 22 |

That is one server with 4 builders and 50 validators on a busy machine, whose whole profile has 2,000 to 2,600 samples on this scale. So the two save about 6% of its CPU with `ahead=2`. Those runs, of five slots on shared cores, gave CPU ratios of 1.08 and 1.19.
With the table's hashes prefetched too, two pairs of ten slots on 8 cores of their own gave 1.05 and 0.96. Two runs of one kind differ by up to a seventh, so that does not show the aim to be met. The separate machines were not measured again.

Over 1,000 blocks with `ahead=2`, a server's forks and proposals held 478, 438, 446 and 459 MiB in the four quarters. Its resident memory went from 1,497 to 1,662 MiB as the
state grew more than fourfold; 91 MiB of that is the hash cache filling.

**A fault that `chaos` found.** A fetch tried three times, and each try fetched the parent, which tried three times. On a server that lacked the block underneath, three
generations took a minute, and kept it from replacing its store. A parent's failure is now final.
