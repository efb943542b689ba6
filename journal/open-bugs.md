# Bugs that stand, and leads

The README's known issues have the bugs that testers showed, and each has a file in `bugs/`. This page has the rest.

## Recorded earlier, and not yet taken up

None of these loses data or gives a wrong answer in plain use, and none has a test.

| Bug | What is known |
|---|---|
| neighbours-miss-every-slot | Beside bulk writers, [the large run](large-run.md) missed 20 of 20 slots. [Their rounds did hold up others'](bugs/neighbours-miss-every-slot.md), which is fixed. Whether that load now fits is not known |
| soak-memory-grows | A server [still grew](chaos.md) at the soak's end, and nobody has traced it |
| validators-stalled | It [did not recur](bugs/known-2-validators-stalled.md) on 48 servers |
| A half-written order stays | If an archive's write of an order and its removal both fail, `verify` fails. `failing_disk` excuses that |
| slot-is-missed-at-scale, lost-holder-costs-slots, slots-wait-for-slow-servers, read-between-reverts-hashes, other-speed-targets | Missed targets of speed, which the manual's page on performance has |
| socket-lacks-init | No program that sends that request could be had |

These are limits by design:

- cut-off-server-serves-revoked: a server that is cut off [goes on serving what it has](revocation-in-the-log.md), since a limit would stop reads without a leader.
- secret-proposal-lands-for-another: only its maker gets [a final verdict](bugs/secret-proposal-lands-after-lost.md) on a secret proposal.
- stuck-node-blocks-reorgs: a stuck Aztec node [looks like one that is cut off](holds-in-the-log.md), whose blocks must stay. A new leader no longer waits.

## Leads

These were only read, or seen once.

- A restore takes its limits from the furthest source, though a gathered one may have later ones. Two sources that tie are decided by their order. An unacknowledged rewind is applied with no word.
- A voter that has a history folds past the floor, and still counts as having the layers.
- An empty mount point called `history-of-*` passes for a new history.
- A hand-over does not ask whether the successor's layers have piled up.
- A copy that advances keeps layers by the voters' room alone, so followers' disks may fill. The budgets for keys and files still pass it over.
- A voter that has given up its full store still reports that it cannot write while it copies.
- A holder that is only paused while its voters go back unseen does not check its extents again.
- Validating a block that is not published took six times the memory of before, and lost ten forks, in one run.
- Clients of 0.4.0 get an empty path for a misaligned batch, and cannot ask for the unchecked one.
- A verifying view lacks reads by index. A drain ends a branch of an unpublished seal.
- A stale map may pass to servers that copy from its owner, since nothing compares maps.
- `verify` passed 12 of 284 flipped bits, possibly in unused bytes. One failed read leaves a kept holder failing `verify`.
- Damage in a dropped layer that one fork pins forced a whole copy of the state.
- `unread_stride` skips parts that are folded further than their top, a whole base that 0.4.0 left unread is not used again, and `part-N.incoming` outlives a migration.
- Placement may choose a drained successor. A failure to put back `chain`, a layer or a tape is only logged.
