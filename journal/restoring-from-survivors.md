# Founding a new cluster from the survivors

**Problem.** With `skip-catch-up` gone, a lost majority left only the last backup, though the survivors know more. And a restored cluster gave the old one's numbers and cursors out again,
while that one might only be cut off.

## How far to leap

The old cluster, and any other restore of it, may go on for ever, and none can be asked.

| Option | Why not |
|---|---|
| 10 million, as an override did | Two restores always collide, and the old cluster gets there in 23 days of 200 ms blocks |
| A random multiple of 10 million below 2^32 | 429 choices, and the same 23 days |
| The minutes since a fixed date, times 10 million | Two restores in one minute collide, a wrong clock does too, and every host needs the same reading |
| **A multiple of 2^32, drawn from the new name** | Chosen. Founders agree with no new setting. The old cluster never gets there. Two restores collide once in 262,144 |

Numbers must stay below 2^53 for JavaScript, which leaves 2^21 *series*. A leap takes at most an eighth of those that are left, so a test's hundred restores in a row still fit. No rule without coordination can make the chance zero.

The first guess was that a large leap needed no work in the store. But a layer's links hold a distance in 32 bits and panic beyond it, page ages are the low 32 bits, latest writers fall back to slow
links above 2^32, and an archive has 16 bytes of address for each number. Folding the whole window at the restore would have avoided the links, but makes every block final and does nothing for archives.
So the leap leaves the low half, the *serial*, consecutive, and those four use only that. No stored byte changed. The price is a limit of 2^32 blocks, at which commits are refused.

Both Aztec connectors walked over a leap 10 million numbers at a time, which would now take up to 100 million calls. `GetHeader` has `or_next` for that.

The leap is in `found` and not in `restore`, because `restore --data` knows no name, and a copied backup can be founded with no `restore` at all.

## The end of a survivor's log

A store is synced later than the log, so after a kill, acknowledged blocks can be in the log alone. Past the last entry that a survivor knew to be committed, nobody can tell.

| Option | Harm |
|---|---|
| Drop what is in doubt, and say so | A follower learns of a commit after its client does, so the last acknowledged block is often lost |
| Apply it under its numbers | A cut-off leader's entries are overwritten in the old cluster, so one number has two blocks |
| **Apply it after a leap of its own** | Chosen. An acknowledged block may change its number, and one that was never acknowledged may be kept. `restore` names them |

That leap is drawn from the log's ends, so every host makes the same one. The log is chosen as an election would: by its last term, and then its length.

## A spread base

The state copy already takes pieces from many donors at different blocks, so the survivors are opened read-only as donors. Applying a log needs a whole state. Doing that across shares would have needed the holders' protocol
in one process, for a layout that is about to be replaced, so a holder makes a temporary whole copy.

## The authority

`found` keeps the old revocations unless the server trusts only an authority that was made for the new name. So an operator's own authority is safe with no option. Keeping them always was simpler, but a new
authority's `admin` or `node-4` would be born revoked.

## Tests that changed

- `cli::backup::a_damaged_backup_is_not_restored` expects a running voter's directory to be refused as in use, and no longer as "not a backup".
- The store's `History::refusals` lists its blocks from its commands, since it cannot count through a leap.
- `a client does not move to another cluster at the same address` starts the second cluster with a nameless config, and also checks a new client.
- `cli::growing` finds a restored cluster's tip by its serial, and compares the same answers.
- The three Aztec tests of an override make their leap with two restores, of which the second takes the old name again. Their assertions are the same.
