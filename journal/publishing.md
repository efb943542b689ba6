# Publishing a block

## Problem

[Previews](previews.md) guessed which trail mattered. Every builder's marks went to every server, the work ran on Raft's threads and
was charged to nobody, and a reader that guessed a builder's write was answered in half the time. On a spread base each server also
looked up the same 24,000 keys again.

## Who shares with whom

| Design | Where it fails |
|---|---|
| Committers follow readers' branches, and only hide their own | A reader writes its guess first, and later sees that somebody has hashed it |
| Mark the builder's own segments as public up to a count | They hold its reverted tries and its later writes. Validators that began before the mark arrived are on branches of their own for good |
| Committers never share with another identity | Validators that also propose would each pay for a whole block |
| **Branches for each audience, and a published copy that any fork can move onto** | Kept |

A published segment is flat and never grows, so following it takes no turn and waits for no writer. A fork moves onto it at its next
write if its changes so far are the segment's, which is compared once for each publication. That also brings in the validators that
started before their server had it.

Forks on a published segment share the hashes at their cuts. So it can be seen that *someone* has retraced a published block up to some
point, which every validator does. Keeping those hashes apart would take back the sharing that publishing is for. The caches of pages
and of low levels are common to all, and can show that some leaf was lately read, but not by whom or with what key.

## What is sent

Each tree's steps, and a multiproof of the groups that they touch. The receiver hashes that to the base's root, runs the steps from it
alone, compares the root, and only then opens the segment. The proof leaves the old value of every node on and beside the changed paths,
which is all that a validator's cut can need. So forks on the segment read no record for their writes or their hashing.

The origin does not wait for its own proof before it sends, since each receiver proves the same bytes. An announcement has a random
id and names its base, so it can later name a proposal. A publisher has at most two publications on any server, and one share of each
server's CPU.

## Waiting for another fork

Forks that made the same write took turns, so with a holder paused six of them failed after 6, 12, 18 s and so on. Giving the waiters
the first one's error would fail a fork for keys that only the other wrote. Now the turn only saves duplicate look-ups: a fork waits
20 ms, then looks its own steps up, and appends them if the segment still ends where it stands. All six failed after 6.1 s. Forks that
hash the same point do need the same records, and share a failure.
