# Bugs that stand, and leads

Independent model testers showed each bug on real processes, at least twice and with a control, unless it says otherwise. The causes and rules are from reading. Rank 1 is a loss, a wrong answer or a leak, rank 2 a halt or a hang, and rank 3 the rest. A bug that has a file of its own is only in the README.

## Aztec

The holds in the log caused the first and the last. We kept them, since the bugs that they ended dropped blocks.

| Rank | Bug | To show it | Cause, and a rule |
|---|---|---|---|
| 2 | cleared-socket-bars-its-own-reorg | Stop a socket, delete its directory, start it, sync and reorg. Aztec's `clear()` does just that | The hold's id is lost with the directory. To take a hold over by its host and path would let a cloned machine end another's, so that needs more thought |
| 2 | losing-builder-still-halts-all | A builder's block loses, and it is only a committer, has restarted, has lost the reply, or was built upon | The only witness is in one process's memory. Mark a fork's commit in its header |
| 2 | stalled-commit-still-lands-late | Stall the link for 0.2 s at the first request of `fork.commit()`, and commit and unwind a block meanwhile | The version is read only within the commit. Note the next number when the fork is opened |
| 3 | overruled-hold-comes-back | After the operator's `rewind`, commit a dead node's blocks again, and reorg | A plain rewind ends no hold |

Also: a socket goes back to genesis after a restore that lost its tip, and a restored cluster has no holds until its nodes repeat them. A rewind that is logged just before a hold wins, and the socket then acknowledges the dropped block.

## Restores

| Rank | Bug | To show it | Cause, and a rule |
|---|---|---|---|
| 3 | shared-backup-cannot-be-exported | `export` a backup in shares | Only `restore` and `verify` know shares |

## Archives and backups

| Rank | Bug | To show it | Cause, and a rule |
|---|---|---|---|
| 2 | What is left of backup-misses-the-leap | After an `admin lost` that loses only a finalization, `backup --follow` lags for good without a word | It takes no foreign entry any more, but does not exit while a voter is dead |
| 3 | allow-missing-drops-whole-history | Flip a bit in the only archive, and give `--allow-missing-history` | `Choice::donors` drops an archive with any fault. Leave out only what cannot be given |
| 3 | lost-first-orders-go-unnoticed | Delete an archive's oldest orders | They pass for blocks from before 0.4.0. Record the first block that had one |
| 3 | A half-written order stays (seen in `failing_disk`, which excuses it) | Fail both an archive's write of an order and its removal. `verify` then fails | |

## Known from 0.4.0, and not begun

- **Rank 2:** mirror-exits-at-one-short-log, commit-ends-mirrors-secret, drain-never-ends, followed-backup-loses-the-cluster.
- **Rank 3:** verifying-view-refuses-valid-block, status-moves-the-tip, socket-forgets-chain-after-restore, restarted-holder-serves-revoked-server, lost-proposal-keeps-witness, third-publish-ends-the-first, mirror-cannot-deny-an-id, dead-archive-stops-events, proposal-past-window-unavailable, cluster-up-waits-for-revoked-follower, stalled-finality-is-not-reported, started-before-found.

## Defaults that go wrong

Each was run once.

- A restore under a kept authority admits a client that was revoked after its sources were written.
- A misaligned batch insert gives a subtree path that proves nothing.
- The socket guesses the header's version, so another network gets a wrong archive root.

## Leads

These were only read, or seen once.

- Dismissing a newcomer skips the check for last copies.
- A restore applies an unacknowledged rewind without saying so.
- A stale map may pass to servers that copy from its owner, since nothing compares maps.
- `verify` passed 12 of 284 flipped bits, possibly in unused bytes.
- Damage in a dropped layer that one fork pins forced a whole copy of the state.
- `unread_stride` skips parts that are folded further than their top, and a whole base that 0.4.0 left unread is not used again.
- Placement may choose a drained successor. A failure to put back `chain`, a layer or a tape is only logged.
- An adapter that only commits holds nothing, and a hold on a lost block covers no ancestor. Neither connector was run across the leap of `admin lost`.
- In TypeScript, a commit that `Promise.race` has abandoned and that is then refused frees its saved id. Python swallowed a signal twice in about 6,700.
