# Repairing and copying in proved pieces

## Problem

Fault scripts on 0.1.0 showed that its repairs could do more harm than the damage.

| Seen | Cause |
|---|---|
| One flipped bit in an index ended with a part deleted on all three copies | A holder deleted the part before it had another, and a fetched part was not checked, so the bit travelled |
| A sound voter had no store at all | A copy deleted the old store as soon as a donor answered |
| A new follower asked a damaged donor 73 and 87 times in 30 s | The copy was checked only at its end, and nobody told the donor |
| A deleted file of the base stopped the server at every start | Only records could be repaired |

There were also three ways to move the base's bytes: single records, chunks of files, and whole indexes. Two of them depended on how the donor's
base was cut, so a whole base could not become a spread one.

## Options

The first three were only reasoned about.

| Option | Verdict |
|---|---|
| Keep copying files, into a second directory, and `verify` at the end | The least work. But a bad donor shows only after the whole copy, a small disk has no checked piece to trade for an old one, and a holder cannot stop to verify. Format 2 also masks each server's checksums differently, so the donor would have had to reseal every record |
| Send a stripe's records, and check them against the receiver's own top | The receiver has to hash the leaves anyway, which gives it the nodes. And its own top may be the damaged part, or absent |
| Always overwrite the old store in place | No question of room. But the first stripe makes the old store useless, and the donors may die after it |
| **Send a stripe's leaves with their path to the header's root, and derive every record** | Built. One request serves repair, a holder's rebuild, a state copy, a backup, a restore and growth |

**Versions.** A donor has only one version of its base, so it answers as of the block asked for, or else its own oldest. A copy thus mixes blocks, which is the state
after a crash in a long fold, [as before](state-copy.md). A repair writes only records that no later layer changes, while folding is held.

**Hashing once.** Running `verify` after the copy would hash every stripe twice. But a record that no layer has is the same at all those blocks, so it is enough to
hash what the layers change, and to compare the roots that the pieces came with to the chain.

**Gaps.** With whole stripes alone, one flip on each of three servers in the same stripe would have been fatal, though the old repair of single records survived it. So a piece
may have gaps, and the receiver fills one copy's from another. Hashing decides, so the two need not be of one block.

**A small disk.** Stripes are fetched from the right, so that the old files can be truncated behind them. That needs no hole punching, and the simulated disk has it.
The old store stays whole until the disk really runs short, since an estimate from the number of leaves is five times too high for padded trees. In the test, a disk of 1.25
states is never overfilled and never holds less than 0.8.

**When to copy.** A copy used to follow from public error codes: any `corrupt` for 15 s, or `block_pruned`. Now the store gives an internal reason, and damage whose repair
only waits for a peer gives none.

## Measured

5 million seeded leaves on one shared machine with IFMA, whose load was 120 to 150 on 32 cores, so only CPU times and bytes mean much. Three runs each.
The new side also has format 2, whose base is 28% larger, and builds its key index where 0.1.0 copied it.

| | 0.1.0 | Pieces |
|---|---|---|
| A backup: bytes sent | 415 MB | 318 MB |
| A backup: the receiver's CPU | 16.8 to 17.7 s | 13.2 to 16.7 s |
| A backup: the donor's CPU | 0.6 to 0.7 s | 1.3 to 2.3 s |
| A holder's rebuild of half the base: bytes | 207 MB | 159 MB |
| The same: its CPU | 0.9 s, checking nothing | 7.2 to 7.4 s |
| The same: time, on loopback | 2.8 to 3.4 s | 5.9 to 7.6 s |

A rebuild on loopback is slower, because it now hashes: about 3 µs of CPU a leaf, and in a profile of a backup 62% of the receiver's time was in the hash kernel. At that rate the four background threads of
an 8-core holder take 130 million leaves in under two minutes. That is arithmetic: the gain from several donors and requests in flight needs a real network, and was not measured.
Part of the donor's cost was working out a tree's empty hashes for each piece, and was removed after these runs.

**The audit** at one stripe a second took 2.0% of a core, beside 1.1% for the scrub's checksums. Checks of all kinds may cost 5% of a server's CPU, so it runs at half that
pace. Stale pages fail their checksums in format 2, which leaves the audit only what was wrong before it was sealed.

## Growing

| Option | Verdict |
|---|---|
| Each voter cuts its own base again, and then hands parts over | Needs room, or a long stop, on the very disks that are full |
| Whole servers act as holders of every part meanwhile | Puts a second kind of holder into the reads' hottest code |
| Keep the placement in the replicated log, so that nothing restarts | The best for operators, but a second source of truth beside `server.toml`. Not built |
| **New holders take all the parts, and each older server then restarts and drops its base** | Built. The top's files do not depend on the number of parts, so that step is one manifest |

Under a small workload, 2 million leaves went from three whole bases to six holders and then nine, and one holder was rebuilt, with no wrong answer and no lost fork. A holder
fetched its four parts within 5 s of starting, and each voter's restart took 2 s. The machine was too loaded to judge the slots: 13 of 45 missed their 2 s.

## What went wrong

- Each growth took 30 s longer than its work. The guess was that holders waited out a silent peer. It was the command's client, which learns of new servers twice a minute.
- A first test expected a donor to mend three faults. It mended two, rightly: after its first bad piece the copy asked the other donor, and never met the third.
- The simulated disk could lose a file that was renamed between directories under both names, which no file system does. It now keeps the old name until that directory is synced.
- A backup of a spread base was first made as one part. That broke restoring it with `--data` onto holders, which 0.1.0 allowed, so a copy without `[spread]` keeps its donor's cut.
- One interrupted backup in 15 could not be resumed: the signal came between the end of the copy and the exit. The command now keeps a marker of its own.
- Under heavy load, one missed ping made a server reopen the store that it was replacing. It now waits until it has had no donor for 15 s.

In 400 disk trials of `chaos` on this design none failed. In 90 of them the server copied the state, and in the rest it repaired in place or needed nothing.

## Not done

A state copy fetches every stripe, even where the old store has the same one. Reusing those would save the network but not the hashing.
