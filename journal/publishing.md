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

With the whole machine busy, a publication that gave way to requests had once not finished after a second, and its commit took 629 ms
where the others took 33 to 63. So the first one on each tip has the priority of work that others wait for. Later ones take turns with
requests, or one publisher could take every server's cores. Four runs of the load generator with and without that, on a shared machine, were
too noisy to tell them apart.

The multiproof is sent to servers with a whole base too, which could read it from their own. On paper that would cut a default block from
about 17 MB to 1.7 MB for each server, for about the same CPU, and would cost a cold base 24,000 reads. It was not built.

## Staging the layer

A commit was local work on a 26 MB layer: its body, its links and its file. All three depend only on the fork, the tip and the next number, so
each server now does them when it has proved a publication, under a name that a start deletes. The commit renames the file and adds the keys to
the window's index. If another block has taken the number, the file is dropped and the layer written as before.

| One embedded store, 16 million leaves, a default block, on a busy machine (`11d187a`) | Commit, with its own syncs | Its CPU |
|---|---|---|
| Not published: the proof, then the layer | 296 to 488 ms | 0.66 to 1.04 s |
| Published | 61 to 158 ms | 50 to 140 ms |
| **Published and staged** | 26 to 41 ms | 10 to 20 ms |

On three servers of that machine, with 6 builders and 100 validators, the commit's median was 22 ms, and no server pulled or hashed a block again.

## Waiting for another fork

Forks that made the same write took turns, so with a holder paused six of them failed after 6, 12, 18 s and so on. Giving the waiters
the first one's error would fail a fork for keys that only the other wrote. Now the turn only saves duplicate look-ups: a fork waits
20 ms, then looks its own steps up, and appends them if the segment still ends where it stands. All six failed after 6.1 s. Forks that
hash the same point do need the same records, and share a failure.
