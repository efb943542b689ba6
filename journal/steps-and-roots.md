# Roots name hashes, and only a digest names steps

**The problem.** Sharing work by roots was sound while a block was only a state. Witnesses made the order of a block's writes an answer, and three places still took anybody's steps that led to the right roots. Testers showed a rival's secret writes in a witness, and a reader's in a block.

**The rule.** A layer may come from any fork with its roots. Steps come only from the fork itself, or from a published segment that has their digest.

- A peer that offers a proposal gives each tree's digest, and the copy follows it as a `match` does. Failing that, it fetches the steps.
- A draft no longer carries encoded steps. A commit reuses a publication's encoding only if that is the fork's own, or the fork's cursors stand at its very ends.
- A server runs a published tree if it has steps, even if they end in the base's state.

**What else was considered.** None of these was built.

| Option | Why not |
|---|---|
| Leave secret forks out of the search by roots | Readers are public, and so is a rival that publishes |
| Hash each cursor that has the roots | A reader chooses how many there are, and the time would show a secret fork |
| Always fetch a proposal's steps | Each spare copy would transfer the block a second time |
| Always encode at the commit | It puts work back between the vote and the block |

**Costs.** The server that offers a proposal hashes its steps once with BLAKE3. A proposal with 2^18 steps or more in one tree has no digest, and is fetched. A commit copies the encoded steps once.

**What stays.** `WitnessOf::Published` names a fork by its roots, so of two published forks with equal roots it gives the newer. Both are public, and no block is logged from that answer. A fork that is opened at a proposal's id asks no peer, so its `base` can be the block under a proposal that has just been committed, as if it had been opened a moment earlier.
