# Held heads, and not one writer, for Aztec nodes that share a chain

**Problem.** Two tests were expected to fail on both connectors. A witness that [lagged behind a return](bugs/aztec-lags-behind-a-return.md) dropped blocks that an up-to-date node had.
And a stopped node's commit [landed late](bugs/aztec-change-lands-late.md), once the tip had come back to its base.

**Options.** They were compared on paper, and only the last was built.

| | One fenced writer | Held heads alone | Held heads, with the witness rule |
|---|---|---|---|
| Rules | 3: only the writer changes the chain; a new writer fences the old; the others wait, and read dropped blocks. A takeover with no operator needs 2 more: a lease, and a test that the taker does not lag | 3: no held block is dropped; a hold has a lease; a change names a version | 4: those, and only a witness drops a block |
| A node lags behind a return | **If it is the writer, it drops the branch** under the others, which are stuck until it catches up | Kept | Kept |
| A node lags on an orphan while the up-to-date one restarts | Kept if nobody takes over. **Dropped after a takeover,** unless the taker is a witness | **Dropped** | Kept |
| A node dies | If it is the writer, no node syncs any block until an operator or a lease replaces it | A reorg waits up to 10 s | The same |
| A node's source is stuck | If it is the writer, no node syncs any block | A reorg below its head waits until it is stopped | The same |

One writer has the fewest rules, and is wrong: it only narrows the bug to one node. To survive that node's death it needs the witness rule again, and is then the longest. Held heads alone would have deleted the most code, and would have brought back
[a fixed bug](bugs/socket-lagging-node-drops-chain.md) for the length of each restart. So the witness rule stays.

**Choice.**

- **Holds** are in the leader's memory, for 10 s, and are renewed every 2 s. The leader writes the head that is in the way into the rewind as it logs it. So the refusal is a logged verdict, and a repeat through another server cannot contradict it.
  Blocks are compared by content, since a node may hold a dropped twin. A new leader waits a lease, but only to drop blocks that an earlier leader knew.
- **The version** is the next block number plus the number of raises. Rewinds need not count: between two commits the tip only moves back, so a tip and a version never recur together. A reorg's rewind and commit can therefore name one version.
  The count of raises follows from the `chain` file, so copies and backups have it. The index's checkpoint has it last, where older ones have nothing.

**Deleted.** Both connectors' tracking of attempt ids, the socket's `in_doubt.rs` and its extra save before a rewind, and the TypeScript client's `latestAttempt`.

**Considered for the version.** The count of all log events needs no new state, but every refusal raises it, so two nodes could refuse each other for ever. Attempt ids that are derived from the tip need no change to the servers,
but `Outcome` cannot say whether it has just barred an id, so a new run could not find the first free one.

**Cost.** A sync takes one more request to the leader, and two if it commits. Neither was timed. Each start and stop logs one entry, and so does each try at a reorg that is held up, after executing its block.
Safety here rests on a timer: a node that is cut off for 10 s loses its say, and so does one that is stopped. A hold that reaches the leader after it has taken a rewind is too late.

**Wrong guess.** The adapter first turned the refusal into `stale_base` inside the code that repeats a `stale_base`, and so never returned. The old cases showed that at once.

## Tests that changed

A true reorg now waits for the other nodes, so a test in which one node reorgs while another stays on the orphan needs another set-up. No assertion was removed.

| Test | Change |
|---|---|
| `OPEN_CASES`, `OPEN_LATE_CASES` | Plain cases. In the first the lagging node is now refused, where it synced, and both nodes must then go on with no rewind |
| `an operator who does as the error says…`, `…after a return to a part of its branch`, `…restarts halfway through a return…`, `…made and undone commits nothing`, `a node that missed a reorg and its return…`, `a late node's orphan at the tip…`, `a fork is of the node's own branch…`, `no node unwinds a finalized block…` | An operator makes the one rewind that a hold refuses, with `pollPastHolds`. The cluster's history and the lagging node's state are as before |
| `…by the slots`, `a node that died before it noted its commit…`, `…a witness of its commit that lands…`, and the case of nodes whose blocks were lost | The node that is done is stopped before the reorg |
| The case of a reorg across skipped numbers | The lagging node unwinds first |
| `a reorg unwinds the cluster once…` | It also asserts the refusal, and the third node then unwinds earlier |
| The seeded runs | The same seeds. They also assert that no dropped block is another node's. They end with three rounds of polls in place of two, since all nodes unwind in the first |
| Two patterns of the operator's step | They expect `--from` |
| `a genesis with prefilled nullifiers…` | It names version 5's header, since that version's addon is the judge |
| All of the socket's | They set `FORKWOOD_MIN_HISTORY_BLOCKS=1`, since some use short windows |
