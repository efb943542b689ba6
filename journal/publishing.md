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

The steps, and to a server of a spread base a multiproof of the groups that they touch. The receiver hashes that to the base's root, runs the steps from it
alone, compares the root, and only then opens the segment. The proof leaves the old value of every node on and beside the changed paths,
which is all that a validator's cut can need. So forks on the segment read no record for their writes or their hashing.

The origin does not wait for its own proof before it sends, since each receiver proves the same bytes. An announcement has a random
id and names its base, so it can later name a proposal. A publisher has at most two publications on any server, and one share of each
server's CPU.

With the whole machine busy, a publication that gave way to requests had once not finished after a second, and its commit took 629 ms
where the others took 33 to 63. So the first one on each tip has the priority of work that others wait for. Later ones take turns with
requests, or one publisher could take every server's cores. Four runs of the load generator with and without that, on a shared machine, were
too noisy to tell them apart.

**A whole base gets only the steps.** At first it got the multiproof too, on the guess that reading its own would cost about the same CPU. That missed that such a server need not hash the *old* root at all. It takes
nothing from the origin but the steps, so its forks get what they would have worked out alone, and the digest in the log tells whether its layer is the proved one. Its draft is marked as not proved, so that
a proposal that is committed from there is proved first. If its root differs from the announced one it proves its own records, which finds its damage if it has any, and then fetches the multiproof after all.
It costs a cold base the block's reads on every server, which the fold would make later anyway. [commit-path.md](commit-path.md) has the figures.

## Staging the layer

A commit was local work on a 26 MB layer: its body, its links and its file. All three depend only on the fork, the tip and the next number, so
each server now does them when it has proved a publication, under a name that a start deletes. The commit renames the file and adds the keys to
the window's index. If another block has taken the number, the file is dropped and the layer written as before.

| One embedded store, 16 million leaves, a default block, on a busy machine (`11d187a`) | Commit, with its own syncs | Its CPU |
|---|---|---|
| Not published: the proof, then the layer | 296 to 488 ms | 0.66 to 1.04 s |
| Published | 61 to 158 ms | 50 to 140 ms |
| **Published and staged** | 26 to 41 ms | 10 to 20 ms |

A quiet 32-core machine without IFMA, with 30 million leaves on 8 of its cores, gave 392 to 484 ms, 39 to 53 ms and 18 to 33 ms for the same three
rows, in nine runs each. With three servers, 8 builders and 400 validators there, the commit's median was 16 to 40 ms in six runs.

On three servers of the busy machine, with 6 builders and 100 validators, the commit's median was 22 ms, and no server pulled or hashed a block again.

## Predicting the next write

If a validator's last two writes had the same size, an idle core hashes where its next would end. It was measured again with publishing, on the quiet
machine without IFMA.

| Validation | With | Without |
|---|---|---|
| 80 validators, embedded on 8 cores, with about 3 ms between requests; 18 runs each | 1.02 to 1.08 s | 1.08 to 1.11 s |
| Their CPU | 4.5 to 5.8 s | 5.1 to 5.9 s |
| 400 validators and three servers on loopback, which fill the machine; 3 runs each | 1.81 to 1.87 s | 1.64 to 1.70 s |
| The build in those runs, which it cannot affect | 1.55 to 1.62 s | 1.46 to 1.52 s |

It gains 6% where requests are a round trip apart, as it did on separate machines, and so it stays. On loopback it gains nothing and may lose: the run
with it always came first, and its builds were slower too, so the two effects were not told apart.

## Waiting for another fork

Forks that made the same write took turns, so with a holder paused six of them failed after 6, 12, 18 s and so on. Giving the waiters
the first one's error would fail a fork for keys that only the other wrote. Now the turn only saves duplicate look-ups: a fork waits
20 ms, then looks its own steps up, and appends them if the segment still ends where it stands. All six failed after 6.1 s. Forks that
hash the same point do need the same records, and share a failure.
