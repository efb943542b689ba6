# Large blocks on the servers

## Problem

An independent model tester found that 36,000 transfers cost 4.4 times the CPU of 30,000, with 24
validators. A constant kept any block of over 262,144 changes on its own server, with no error. Every
other server's validators then ran the block themselves, and the server pulled the layer after the
commit. The same number capped a digest's steps and a witness's keys.

The roofline is a straight line: a block is looked up and hashed once on each server, so the cost of
a transfer should not rise with the block. It should fall a little, as paths share more nodes.

## What stood behind the first cliff

Deleting the constant was not enough. Reading for every fixed number on a block's way found these.

| Limit | Where it bit | Now |
|---|---|---|
| Publications share M/6, or M/24 once forks have that much, and each stayed for 12 s | The last block's publication left no room for the next. The origin logged that, and peers said nothing | Those of decided blocks give way. Then the block may take the rest of `forks_budget_bytes` |
| A digest has 262,144 steps | Validators uploaded the writes. A copy of a proposal was fetched and run again | 2^25, the most that a block has |
| A commit waits 1.5 s for the publication, a copy as long, staging 1 s, a publication 0.5 s for its base, a publish 5 s for spare copies, and publications, drafts and witnesses last 12 s | Whoever gave up did the work again, beside it | Each grows in step with the block past 64 MiB of changes (`Weight`) |
| A witness has 262,144 keys, 128 MiB, and 1 GiB for its verifier | Valid blocks could not be verified. The last two said `corrupt` | 2,097,152 keys and 1 GiB. The verifier is told how much memory it may take, and says `overloaded` |
| Kept witnesses share a sixteenth of the account | A larger one was made again for each late validator | The newest is kept whatever its size, until a claim waits for memory |

Left alone, since 200,000 transfers fit them on 8 GiB: the commit's budget, the cache of writes, the
answers to key lists (a million keys), and peers' messages, which were already cut into slices.

## Options

- **A larger constant** only moves the cliff, and is wrong for small servers.
- **Waiting without a limit** for a publication would stop commits when its origin dies. Waiting
  while it makes progress is better than a stretched limit, but nothing reports a job's progress.
  The price of stretching: after an origin's death, a commit of 200,000 transfers can wait about
  13 s, where it waited 1.5.
- **Failing `publish` whenever a server lacks room.** The origin does not wait for its peers, and a
  shortage that passes would fail a block that can be committed. So it refuses only what could never
  fit. Any other refusal is logged and counted, and has an alert.
- **A fixed 8 GiB for verifiers** would let a lying server exhaust a small one. Asking the system
  inside `forkwood-witness` would end its promise of no I/O. So its callers pass the allowance. A
  mirror keeps the old one, since it shares its machine with its clients.

## Numbers

Three voters of 6 or 8 GiB, 2 million leaves, 1 builder and 24 validators with skewed transfers. All
processes and the generator shared four cores of a machine whose load was 100 to 330. Each row is one
run of two slots, in a release build without LTO, so take a fifth as noise. At 200,000 the generator's
views had a larger cache of keys. The spread run of that size shared its cores with tests, and reached
its time limit during the audit, so it is **unaudited**, and gives only its two slots. `wrong` was 0
in the others, which the next paragraph is about.

| Transfers | Whole: slot, µs each | CPU, µs each | MB between servers | Spread: slot, µs each | CPU, µs each |
|---|---|---|---|---|---|
| 8,000 | 178; 157 | 417; 341 | 5 | 250; 223 | 538; 570 |
| 36,000 | 128 | 280 | 23 | 192 | 419 |
| 90,000 | 111 | 254 | 58 | 159 | 362 |
| 200,000 | 123 | 245 | 127 | 172 and 216 | Not counted |

No layer was pulled or hashed again, no digest missed, and no publication was refused. A server's
memory peaked at 3.5 of 8 GiB. Version 0.5.0 sent 161 MB at 36,000 and 373 at 90,000 on a whole
state, and pulled the layer on both other servers. At 90,000, building ahead on a spread state took
426 µs of CPU a transfer, and with verifying validators each server made each witness once.

The changes were timed only together. Not run: a tree of billions, where proofs are twice as large.

Two fixed waits remain. A reader that sends a large block in short requests waits 2 s in all for its
publication, and then works by itself until that is open. A witness waits 3 s for a block's steps.

## Tests

`large_blocks::*` in the server's tests, the last four of `leftovers` in the store's, and
`a_witness_is_taken_just_if_its_verifier_allows_its_memory`. The stretched waits have only the sweep.

## The room for publications in release 0.6.0

Publications share M/6. One that finds no room there replaces those whose block or its rival has been
committed, and may then take the rest of `forks_budget_bytes`. Beside another identity's
publication, it must leave a quarter of that free. Large ones go before any fork does. A server that still has no room logs that and
counts it in `publications_refused_total`, for which there is an alert. The block can be committed,
but that server's validators share no work with other identities.

Of one identity's publications, a server keeps the newest two. It keeps older rivals on their bases
too, up to 16 and M/24 for all identities together. It keeps each for 12 s. Past about 20,000
transfers that time grows in step with the block, and so do the waits for its shared work.
