# How a call says what it means

**Problem.** Trials of 0.1.0 found five ways to get a wrong answer with no error, each with a script that showed it: a `Read` with no block read
genesis; unknown fields were skipped; a commit pipelined behind a refused write made a block without it; a second process could resume a fork,
and its owner took that process's response for its own; and a client moved to a restored cluster at the same address. In each, one end guessed.
Nothing here was timed. The checks cost one more pass over a write's outer tags, and one header a call.

## A read's block, and a map's values

Proto3 sends nothing for zero, so the 0.1.0 TypeScript client's read of block 0 is byte for byte a generated client's mistake. The Aztec adapter
made that read at every start. The 0.1.0 Rust client likewise left out values that were all zero.

| Option | Why not |
|---|---|
| Refuse for everyone | The released adapter could not open any cluster |
| A read without a block means the tip | Silently wrong for the released client's `at(0)` |
| Answer only if genesis and the tip agree | Twice the work, and `at(0)` would still fail on most reads |
| **Refuse unless the caller sends no `user-agent`** | Chosen. Every gRPC library sends one, and the two released clients sent none |

The released TypeScript package's tests of operations, connections, access and the adapter pass against the new server. What remains: a client written
on bare HTTP/2 without that header gets the old meaning, and a generated client from the old `.proto` must be generated again to read block 0.

`zero_values` is a field of its own because `optional bytes values` would take Python's `values=b""` as a statement.

## A commit behind a refusal

The server refuses a commit whose `acked` is below a refused change. That is not enough for our own clients, which hold a commit until all
before it is answered: their `acked` always covers the refusal, though the program has not seen it. So each client also notes which refusals
had passed to the caller when `commit` was called. In Rust that is when the future finishes, and a dropped future never tells. TypeScript must also count
a write that it refuses itself, whose rejection comes a microtask later.

Ending the fork at any refused write was simpler, but builders try transactions that fail. To judge by when the commit arrived would spare
clients that never set `acked`, but cannot tell a response that was read from one in a buffer. Such a client is refused once.

## Aztec nodes that share a chain

Aztec's synchronizer unwinds whatever its source lacks, so a node one block behind dropped the shared tip 25 times in 3 s. And it leaves `start()` only
when it is handed a block, which never happened if another node synced first. Both come from showing it a tip that others move, so each adapter now has its own head.

Always unwinding lazily, when a rival block arrives, would leave a pruned chain's tip standing for every other reader. So a node whose own source had
the block unwinds at once, and only one that merely found it there waits for a rival. A rival that the cluster has dropped before is refused, or two sources on
either side of a reorg would take turns. The price: a chain that reorgs back to a replaced block, with no running node that synced the replacement, needs `forkwood rewind`.
