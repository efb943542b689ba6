# Builders that cannot commit

**The problem.** One role, `committer`, gave three things: secrecy of one's work, the right to publish, and the right to commit. A builder needs the first two. So each of a chain's 30
builders could commit out of turn, or commit another's proposal under its own metadata. An independent model tester showed both. Builders could not be readers, whose work is shared and who cannot publish.

| Option | For | Against |
|---|---|---|
| Let readers publish | No new role | Their work is shared, so it is no secret. And 400 validators could each put every server to work |
| Two OUs that combine, `builds` and `commits` | Orthogonal | A committer without secrecy is of no use, and old certificates would need a rule of their own |
| The cluster checks the votes, or whose turn it is | No trusted committer | It would have to know each chain's consensus |
| **A role between reader and committer** | Roles stay one ladder, and old certificates mean what they meant | Whoever holds `committer` is still trusted |

**What had to be split.** The code asked "may it commit?" in eight places, and meant it in only some of them.

| Question | Now asks for |
|---|---|
| Whose trails, writes and digests are secret; who may publish blocks and key lists; who may use the reserve of memory | `proposer` |
| Whether a client is placed as a builder. `Description` has `may_publish` beside `may_commit` | `proposer` |
| `Commit`, `CommitProposal`, `Outcome`, `HoldHead`, `RaiseVersion` | `committer` |
| Who may have lost proposals given up in the log without a ration | `committer` |

`Outcome` stays with committers, since the question bars an attempt from the log. `HoldHead` would let a builder hold up a reorg.

**Two traps,** both found by reading and not by a failure.

- A fork whose commit is in doubt repeats that commit with no check of the role, because a refusal would pass for its verdict. A certificate of the same name with the role `proposer` could
  have resumed such a fork and sent the commit again. A fork now remembers which of the three roles opened it, where it kept one bit.
- Looking up a lost proposal can put an entry in the log. That was rationed for `Owner::Reader`, so a proposer, whose owner is the committer's kind, would have had no ration.

**What it does not give.** The id says nothing of the content, so a builder can show validators one block and hand the committer the id of another. `ExpectedRoots` on the commit closes that, and
the examples use it. A proposer has a committer's budget of memory, since it does a committer's work: builders are kept from each other by their shares, and not by a reserve.

**Checking.** A third of `chaos`'s pipelines are a proposer's. It tries to commit, and a committer then commits what it published. The planted bug `proposer-commits` breaks the new promise `roles`.
