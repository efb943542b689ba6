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
