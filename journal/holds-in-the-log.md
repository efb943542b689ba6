# Holds are entries of the log

**Problem.** [Held heads](aztec-held-heads.md) lived in the leader's memory for 10 s, and were consulted before a rewind was logged. Testers dropped a held block through each of those three:
[the timer](bugs/lagging-node-drops-blocks.md), [the memory](bugs/new-leader-drops-held-twin.md) and [the early look](bugs/hold-passes-a-rewind.md).

**Options.** They were compared on paper, and only the last was built.

| Option | Why not |
|---|---|
| A longer lease, a new leader that always waits, and a lock from the look to the verdict | Three patches, and a longer cut still loses blocks |
| A later slot beats a hold | A node that lags behind a return has a later slot |
| One logged hold for each identity | Nodes often share a certificate |
| One logged hold for each node, with no timer | Chosen |

**Choice.**

- A hold is the entry `HoldHead`, and `Registry` keeps the latest of each. It ends when its client moves or releases it, or its height is final.
- A guarded rewind is judged in `effect`, which servers and restores share. No log of 0.4.0 has a hold, so its rewinds keep the verdicts that their leaders wrote.
- A request that changes nothing is answered behind a read index. So a repeat logs nothing, and nor does a new node that catches up through final blocks.
  A higher `seq` alone is logged: otherwise a late request with a number in between could still move the hold. So the connectors raise it only when they move.
- A connector moves its tip to a new block only once the hold is logged. It lowers the hold after an unwind, where a failure only holds too much.
- A socket keeps its id in a file of its own, so that deleting its marks to sync anew strands no hold. An adapter's id is a hash of its name, if it has one.
  A new run asks for the logged `seq` and leaps past it, which needs neither a clock nor a write at each move.
- Two nodes must never share a hold. So a socket mixes its directory's inode into the id, and a node that is told of a `seq` above its own takes a new id.
- The stored refusal has only a block number. The server adds the nodes' names as it answers, so the `chain` file's format stays.
- A cluster that is founded on a restore keeps the holds. We first left them out as old, which [dropped held blocks](bugs/restored-cluster-has-no-holds.md).

**Cost.** A dead node and a cut-off one look alike. So a socket that is stopped, and an adapter that was not closed, hold up each reorg below their heads until those are final or an operator runs `forkwood rewind`, as a node with a stuck source always did.
The refusal and `status` name the node and that command. In return, a new leader no longer bars reorgs for 10 s.

Each node logs one small entry for each block that it syncs or commits, which is one synced write on a majority where there was only a round trip. The adapter reads up to two more headers in a sync. None of this was timed.
While the voters cannot write, no node syncs a block that is not final, even one that the cluster has. Every stamp carries the holds, at about 150 bytes each, so an identity's limit fell from 1,024 to 256.

**What is left.** If every node lags, nobody holds the good block. A rewind that is logged just before a hold wins, and that node's sync is [refused](bugs/dropped-block-passes-for-synced.md).

## Tests that changed

| Test | Now |
|---|---|
| The five of `raft/heads.rs` | The three of the lease and of a new leader's wait went with those. Their promise has `a_hold_that_is_never_repeated_outlasts_its_leader_and_a_restart_of_all`. The other two are in `schema/held_heads.rs` |
| `a_new_leader_waits_for_the_holds_that_the_old_one_had` | The same new test, which renews nothing and accepts no `outcome_unknown` |
| `a node that is cut off holds up a reorg only until its hold has run out` | It asserted the bug. `…until an operator does as the refusal says` asserts the opposite, and that the reorg then goes on |
| `a reorg waits until each other node has left the branch or stopped`, `nodes whose blocks a restore has lost go on…`, `an operator who does as the error says…`, `the operator's step also brings back…`, and the socket's `a node that died before it noted its commit…` and `…a witness of its commit that lands…` | The node that is done is retired, which for a socket deletes its directory before it stops. No assertion changed |

## Details of release 0.6.0

Besides a reorg that its node saw, the adapter accepts a conflicting block whose slot is later than the
tip's, and a rival of a fork's commit, once the builder's source has given that rival too.
