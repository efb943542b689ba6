# Events and changes

## Problem

Finding one block's 10,754 updated balances took 70,588 path reads, and the tip's subscription skips blocks by design.

## Options

These were reasoned, and only the kept ones were built.

| Question | Option | Verdict |
|---|---|---|
| The cursor | The consumer's tip and finalized block | Stateless, but it skips a block that was committed and dropped meanwhile |
| | An offset in the `chain` file | Reaches back for ever, but only to what is synced, and it ties users to a file's bytes |
| | **A count of events, with the newest kept in the chain's state** | Kept. It follows from the log, so it is the same on every server. An event is a kind and a number |
| The call | A server's stream | Needs its own resuming, budget and lag rules in the server and in both clients |
| | **A page a call, waiting for news** | Kept. It gets the clients' usual failover, and a consumer that stops holds nothing |
| The changes | Store a list in each layer | Changes the format, and every block would pay |
| | Replay the logged steps | The log is on voters only, and lacks the low leaves |
| | **Compare the layer's groups with the parent's** | Kept. The price is that the oldest readable block has none |

## Measured

A default block changes about 59,800 leaves, on a state of 2 million. Its changes took 74 ms of server CPU, a new client's handshake included. With
the machine at a load of 45 to 75 on 32 cores, they arrived in 134 to 283 ms in TypeScript, and `forkwood changes` took 110 to 260 ms from start to
end. The target is 100 ms. The largest items in a profile were locating groups and checking their checksums.

So the changes are now read a group at a time, and only a map reads its parent's leaves, since an old leaf of a set changes only by being linked to a new one. On a quiet node of 4 cores they
arrive in 25 to 35 ms in Rust and in 75 to 113 ms in TypeScript, and `forkwood changes` takes 84 to 122 ms. The last two still miss the target at times, and were not profiled. The old code was not timed on that
node, so the gain is not known exactly. From an archive the three take 91 to 141, 105 to 151 and 150 to 210 ms, and up to 380 ms from a cold disk.

### Profiles

One voter and one archive on 8 cores that were set apart on a busy machine, with 2 million leaves. Three alternating runs, each the median of 15 calls or the mean of 12 commands.

| TypeScript, a block in the window | ms |
|---|---|
| Before: 180,000 buffers a block, and a quarter of the time in the collector | 98, 105, 82 |
| The fields of a list that is all zero share one buffer, and the others are made from the page's `ArrayBuffer` | 74, 91, 75 |
| **And 64-bit integers become numbers without a string between** | 61, 72, 59 |
| And a decoder without `BigInt` or copies, tried on the generated code and not kept | 68, 69, 57 |
| And asking for the next page before making this one's leaves, not kept | 63, 80, 56 |

A process's first call takes 120 to 160 ms, as it took 180 to 200, since nothing is compiled yet.

An archive found each changed group by following links from the root, and looked its file up under a lock for each of those reads. It now reads the block's own groups in one piece, and looks a file up
once a batch. The two were measured together: on tmpfs, where every read goes to another thread, a call's CPU fell from 464 to 565 ms to 176 to 192 ms. On a disk, a call from Rust fell from 39, 49 and 46 ms to 32, 28 and 28.
The parent's leaves of a map are still found by links, so a long history will be slower than this one of 46 blocks.

The command line writes its 12 MB of JSON as it makes them. That lowered its peak memory from 101 to 107 MB to 74 to 86 MB. Its time did not change beyond the noise: 55 to 63 ms in most runs, before and after.
Of that, a start and a handshake take about 20 ms of CPU.
