# After one `skip-catch-up`, a follower committed on a lost block, and no voter could apply the entry

**Found by** an independent model tester of the replication.

**How it showed.** As in [override-reuses-number](override-reuses-number.md), with a longer tail, and a follower that had the lost block 2 and a fork on it. The follower was
admitted, its commit was logged on the other block 2, and every voter failed on it with `duplicate_key` for ever, through restarts too.

**Cause.** A server counts as overruled if it has applied past the era's first entry. The doubtful tail put that entry after the follower's position, though the entries before it
differed. And a commit names its base only by number.

**Fix.** With the tail cut, all that precedes an era is shared, so the test by index is exact and no number has two blocks.

One bad entry ends a cluster for good, so the leader has a second guard. A submission carries the digest of its sender's position, and the leader logs no block from a server whose last
entry is not in its log, or whose chain differs from its own at that point. It does not wait to apply that far, so commits are no slower. Refusing the entry when it is applied would not do: a server that
has the block's layer never runs its steps, and would disagree with one that does.

**Tests.** `replica::overrides`: the two tests of a doubtful tail also require that the follower stops, and
`a_block_from_a_server_with_another_chain_is_not_logged` gives two blocks one number by rolling a whole cluster back. All failed before their fixes.

**Cost.** `Request::Submit` has a new field.
