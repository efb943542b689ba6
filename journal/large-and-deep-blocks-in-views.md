# Large and deep blocks in a view

## The problem

An independent model tester met two cliffs. `cached_keys`, 262,144 by default, bounded the cache, a dry run, a key list and `load`, and each stopped there without a word. At 100,000 transfers 87,000 reads went one by one, on the builder and again on each validator, and [the list was cut](bugs/key-list-is-cut.md). And a dry run stopped after eight passes, so 2,000 transactions that each follow 12 pointers took 14,008 round trips.

## The cache

| Option | Why |
|---|---|
| Raise the default eightfold | One line, and tables grow only as they fill. But every long reader, and every view that seals block after block, would come to hold four million keys, and look them up in tables far larger than a core's cache |
| Size it for each dry run, and turn it over at the next | A builder that runs its block dry in ten parts would lose the first parts: the same cliff |
| **`dry_run` and `load` add room for what they fetch, until the next seal** | Chosen. A view that only reads is as small as before, and one large block is forgotten a generation later |

The room includes the old generation's keys, since reading one makes it young. Without that, a block that straddled two generations could push out its own keys. The seal must turn a full generation over itself: if it only reset the size, the next dry run would make room again before any key came, and the cache would never shrink. A view that fetches ahead for ever and never seals turns over at 2.6 million keys.

A generation tried the next key of its newest eight lists before its index. A block of 200,000 transfers has eleven lists, and one of 12 pointers has thirteen. So it now follows the sixteen that are being read, whichever they are.

## The key list

A view cannot know whether its list will be asked for. So it notes up to 2,097,152 keys, three times what 200,000 transfers read. Past that it drops all its notes, and the list is refused. The price is a long reader's peak: 33 bytes a key in Rust, and as much again while repeats are taken out, where it was bounded at an eighth of the keys. The limit is no new option, as a larger `cached_keys` raises it, and that is what users of large blocks had set.

Rust's `keys_read` and `publish_keys` give no `Result`:

| Option | Why |
|---|---|
| Make them give one | The cleanest, but no builder that follows the manual would compile |
| Give an empty list, and end the view | A later `commit` would then give that error in place of the verdict on an attempt in doubt |
| Refuse the read that passes the limit | It would end long readers, which need no list |
| **Panic, and add `try_` forms** | Chosen. A builder that makes a dry run is refused there first, with an error |

## The passes

Going on until no key is missing is wrong too. Each pass runs the whole block, so one transaction that walks 1,000 links would run 8,000 others 1,000 times, to spare nothing. Running again only the transactions that missed does not help a queue, where each depends on the writes of the one before it. Neither was built. Nor can such a block be refused, since it is valid and single reads are the quickest way through it.

So passes go on while they pay, by counts, which repeat from run to run as times would not:

- A round trip is taken to cost 1,024 reads, which is about 0.1 ms in Rust and 1 ms in TypeScript. A pass that finds a key for so many reads is free.
- Other passes are a bet that many keys lie behind the few. It makes eight, so never fewer than before.
- If many reads wait for the same few keys, as when all transactions follow one chain to keys of their own, it makes 32. A queue looks the same, and pays four times what it did for its passes. **A shared chain that is deeper still ends in single reads.**
- With a deterministic executor, each pass gets further before its first miss. One that does not is never free, so keys that come from a clock end the run.

`dry_run` gives `false` when it stops early.

## Results

These are of the example `timing` and its like in each language, with three new keys a transfer. One server and the clients shared four cores of a machine whose load was 120 to 200, so the same run varied twofold. Python's package was a debug build. Times are in µs for each transfer, and a row with no range is one run.

| | Transfers | Builder, from dry run to publish | Validator, from `load` to roots | Verifier, from fetch to roots |
|---|---|---|---|---|
| Rust, before | 8,000 | 58 to 68 | 2.6 to 2.9 | |
| Rust, after, in turn with those | 8,000 | 47 to 67 | 2.0 to 3.7 | |
| Rust, before | 200,000 | 423 | 421 | Refused |
| Rust, after | 200,000 | 31 to 39 | 2.9 to 3.6 | 38 to 42 |
| Rust, after, in turn with three of those | 8,000 | 42 to 54 | 1.1 to 2.2 | 48 to 51 |
| Python, before and after | 8,000 | 66, 65 | 11.0, 7.9 | |
| Python, before and after | 100,000 | 161, 40 | 138, 7.2 | |
| Python, after | 200,000 | 45 | 5.0 | |
| TypeScript, before and after | 8,000 | 105, 103 | 37, 30 | |
| TypeScript, before and after | 100,000 | 311, 97 | 356, 41 | |
| TypeScript, after | 200,000 | 110 | 43 | |

200 transactions that follow 12 pointers took 1,008 round trips, and take 13. That is the passes' gain alone, and the table is the cache's. Following more lists, and reserving a validator's writes for the whole list, were not timed apart.

**The aim was at most 1.3 times the cost of a transfer at 8,000, and validators miss it:** 1.3 to 2.8 in Rust, and 1.4 in TypeScript. Builders and verifiers meet it only because their hashing gets cheaper with size. The loop of executions alone takes 0.9 to 2.2 times as long on a Rust builder, and 2.1 to 2.9 on a verifier.

A profile at 200,000 shows waits for memory in `get`: on the index of the view's writes, and on a verifier's B-tree and leaves. The tables of 8,000 transfers fit a core's own cache, and those of 200,000 do not. A validator knows its next keys from the list, so it could fetch their buckets ahead. That was not tried, as the table has no such call. The Rust validator of these runs also still let its writes go at 262,144 items, in mid-execution.
