# What readers may share

## The problem

Readers were taken to be validators, whose writes are public. But a wallet tries its spends on a fork, and [a guess of those was confirmed](bugs/readers-writes-are-confirmed.md). Validators must still not each upload and hash a block.

## Options

All but the last were judged on paper.

| Option | Verdict |
|---|---|
| `write_cache_bytes = 0` by default | Every validator that reads between its writes uploads the block, and the trails still confirm a guess |
| Keep only the cache of writes apart | A request's reported times confirm a guess as well, and of a single key |
| Share a write once several identities have sent it | A guesser with several identities counts them |
| One entry for a write, with the list of its senders | It would expire 30 s after the first sender, which tells the second that there was one |
| The publication makes the builder's writes known | [Removed earlier](validators-before-the-block.md#the-writes). Validators cut the block otherwise than its builder |
| **Each identity keeps its own. A write that only followed a published segment becomes everyone's** | Kept. The fork has made that comparison anyway |

## Cost

- Readers of different identities share nothing of a block that is not published on their server. That includes a block of over 262,144 changes, and a publication that is late or lost. Validators with a higher role always worked so.
- What validators try and revert is in no block, so each identity uploads and looks up that by itself.

`bench` had 100 validators with identities of their own, 4,000 transactions a block, and three voters of 2 GiB. It ran on two busy cores, twice each and by turns.

| | Most that forks held, MiB | Missed slots of 2 |
|---|---|---|
| 0.4.0, not published | 315, 317 | 0, 0 |
| Now, not published | 1,377, 1,870 | 2, 2 |
| Now, published | 423, 395 | 0, 0 |

No answer was wrong and no fork lost. An independent model tester's run lost ten to the memory budget.

That cost cannot be removed. A second validator and a right guess send the same requests. If the second took less memory than other writes do, a guesser could fill the account and learn the answer from `overloaded`. So the manual states it as a limit.

## What still shows

That some reader has retraced a published block, and where it cut its writes. The caches of pages show that a leaf was lately read. A list of keys that a reader loads is public, as the manual says.
