# Bugs that stand, and leads

Independent model testers showed each bug on real processes, at least twice and with a control, unless it says otherwise. The causes and rules are from reading. Rank 1 is a loss, a wrong answer or a leak, rank 2 a halt or a hang, and rank 3 the rest. A bug that has a file of its own is only in the README.

## Restores

| Rank | Bug | To show it | Cause, and a rule |
|---|---|---|---|
| 3 | shared-backup-cannot-be-exported | `export` a backup in shares | Only `restore` and `verify` know shares |

## Archives and backups

| Rank | Bug | To show it | Cause, and a rule |
|---|---|---|---|
| 3 | allow-missing-drops-whole-history | Flip a bit in the only archive, and give `--allow-missing-history` | `Choice::donors` drops an archive with any fault. Leave out only what cannot be given |
| 3 | lost-first-orders-go-unnoticed | Delete an archive's oldest orders | They pass for blocks from before 0.4.0. Record the first block that had one |
| 3 | A half-written order stays (seen in `failing_disk`, which excuses it) | Fail both an archive's write of an order and its removal. `verify` then fails | |

## Known from 0.4.0, and not begun

- **Rank 3:** dead-archive-stops-events, cluster-up-waits-for-revoked-follower, stalled-finality-is-not-reported, started-before-found.

## Defaults that go wrong

Each was run once.


## Leads

These were only read, or seen once.

- A holder that is only paused while its voters go back unseen does not check its extents again, so `status` may count them as readable.
- `later_voters::founders_that_have_yet_to_give_way_…` failed once with twelve tests on four cores, and in none of 15 later runs. The founders stopped on a tie, as the seventh voter had not answered, and so could start again.
-
- A restore applies an unacknowledged rewind without saying so.
- A stale map may pass to servers that copy from its owner, since nothing compares maps.
- `verify` passed 12 of 284 flipped bits, possibly in unused bytes.
- Damage in a dropped layer that one fork pins forced a whole copy of the state.
- `unread_stride` skips parts that are folded further than their top, and a whole base that 0.4.0 left unread is not used again.
- Placement may choose a drained successor. A failure to put back `chain`, a layer or a tape is only logged.
- Python swallowed a signal twice in about 6,700.
