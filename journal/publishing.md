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

## Validators that arrive while it is hashed

**Problem.** On five machines every slot had reads of over 50 ms, 0.2 to 0.4 s after the proposal, and they [waited for hashes](slot-on-separate-machines.md#the-tail-over-200-slots).

**Cause.** A throwaway build logged each point that was hashed, with the point that it started from. In that trace the long waits were nearly all on the server that was not the origin, and had two causes:

- Until the publication had its root, validators hashed the same block on a trail of their own. The publication had every core, so a cut of 2.3 ms of CPU took 10 to 25 ms, and all waited for it.
- Then they moved over together, and left that trail's points behind. They were spread over ten cuts, so ten points were hashed at once, each from three to five cuts back, in 25 to 44 ms.

**Wrong guess:** that requests which had become bulk work starved in the queue behind the publication. The code allowed it, but in a trace none waited there for 15 ms.

| Option | Verdict |
|---|---|
| Hash only cut by cut, so that the last cut gives the root | Only reasoned. By the traces it takes 1.0 s of CPU where the end and the cuts together take 1.1. The root would come at the pace of one core, after which the layer must still be staged, and validators that ask for no path would wait for cuts that nobody needs |
| Send the origin's hashes at the cuts | Only reasoned. About 9 MB to each server, which would have to prove them |
| Have validators wait for the publication, as long requests do | That wait is the long read |
| **Open the segment before it is hashed, hash the cuts in order, and leave them some cores** | Kept (`76f29c6`, `e2461c9`) |

Opening early takes nothing on trust. A whole base gets only the steps, a fork follows only steps that it has sent itself, and the leaves and hashes come from the disk that it would have read alone.
If that disk is damaged, the proof ends all the block's forks as before. What comes with a multiproof is still followed only once it is proved.

**Each part alone.** Two servers with 3 cores each and 12 million leaves, 40 validators on each, and a relay that adds 2.8 ms to the round trip. A build that was not committed switched one part off by the tip's number,
so the variants took turns slot by slot, in two runs. Times are of validators' requests inside the store, of which each server has 11,800 a slot. The rest of the machine was busy.

| | Slots | Median slot's mean, µs: origin; other | Requests over 50 ms | Longest, ms | Until the other server has staged, ms |
|---|---|---|---|---|---|
| **As it is** | 16 | 73; 130 | 2 | 56 | 542 |
| The publication has all threads, and never yields | 12 | 143; 405 | 224 | 229 | 426 |
| The segment opens only with its root | 11 | 75; 357 | 20 | 83 | 557 |
| A fork that moves over brings no points | 11 | 78; 144 | 13 | 75 | 620 |
| Waiting for a point lends no priority | 12 | 81; 131 | 40 | 129 | 492 |
| All four, which is nearly as it was | 12 | 204; 357 | 120 | 191 | 481 |
| No points are hashed ahead | 11 | 197; 483 | 154 | 143 | 470 |

The third and fourth parts show only in the tail, in three or four of their slots. The CPU of a slot is the same in all rows, within 9%. The last row is the [prediction of the next write](#predicting-the-next-write), which so still pays.
It is now one job on the bulk threads that hashes 16 points in order, where each validator in front used to start one for 4 among the requests.

One whole run of five slots for each, with its audit, gave the clients' side: the longest read took 112 ms before, and 51 after. The mean validator's wait for hashes fell from 41 ms to 6. **Validation was no shorter,**
at 1.8 s before and 2.0 after, as the relay and the generator set its time there. None of this has been measured on separate machines, where that wait was 97 ms of 1,519.

Staging ends about 0.1 s later, which could have delayed the early commit of transfers. It did not. In ten slots each, validation took 0.46 s at the median against 0.53 with all threads, and the commit 28 ms against 50.

## Waiting for another fork

Forks that made the same write took turns, so with a holder paused six of them failed after 6, 12, 18 s and so on. Giving the waiters
the first one's error would fail a fork for keys that only the other wrote. Now the turn only saves duplicate look-ups: a fork waits
20 ms, then looks its own steps up, and appends them if the segment still ends where it stands. All six failed after 6.1 s. Forks that
hash the same point do need the same records, and share a failure.
