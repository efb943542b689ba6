# The old bugs' scripts and the drill, on 0.6.0

An independent model tester, which wrote none of the release, ran every script of a fixed or known bug and 320 new seeds of [the drill](operator-generator.md). The program was an optimised build of 2a93fe23, and the five earlier releases were unoptimised builds. All ran on seven cores of a machine whose load was 50 to 350.

**Nothing lost data or gave a wrong answer, and no old bug has returned.** The drill found three new bugs of ranks 2 and 3, of which two stand.

## The scripts

| Scripts | Number | Held at the first run | Held at a later run | Replaced |
|---|---|---|---|---|
| Of bugs that earlier releases fixed | 251 | 242 | 5 | 4 |
| Of 0.5.0's known bugs of rank 1 | 17 | 17 | | |
| Of rank 2 | 3 | 3 | | |
| Of rank 3 | 2 | 2 | | |

The last two rows include the three scripts of sick links. Those and the 17 held in a second run too. Another 24 scripts have been [out of date](last-check.md) since earlier releases, and were not run. `rewind-old-verdict` was given a probe that Cargo had built.

### Five that first gave no verdict

They shared their cores with up to 17 other clusters, and ran again unchanged with fewer. None had seen a fault.

| Script | What ended it | Later |
|---|---|---|
| order-lookup-says-none | A `run` of its set-up took over 60 s | Held |
| pin-slows-commits | Its 175 s ran out before 7,000 blocks | Held in 115 s |
| hung-leader-outgrows-memory | Its 175 s ran out after 40 of 320 blocks | Held in 164 s, with about 200 MiB at most |
| backlog-wedges-voter | Its set-up took 150 of its 175 s | Held in 44 s |
| interrupted-write-applies-twice | Twice, its own signal came before it had begun the write, 5 ms after it set the timer | Held 3 of 3 |

### Four replacements

The edits are in [a patch](results/scripts-of-0.6.0.patch). Each edited script holds, also with its trigger left out.

| Script | Why it does not hold as it is | Replacement | On the release with the bug |
|---|---|---|---|
| known-10-archive-start-waits | It takes `/ready` to show that a new archive serves. One that copies is now [not ready](bugs/damaged-archive-is-ready.md) | Within the same 45 s, the archive itself must fork a block that was just committed | Fails on 0.2.0 |
| emptied-archive-is-believed-again | Its set-up waits for an archive with a gap to be ready. And it hides only the data directory, which no longer has the history | It waits for the gap to show, and hides the history too | Fails on 0.4.0 |
| describe-large-genesis | It [times a read](bugs/describe-large-genesis.md#the-scripts-own-wait-under-050) in the interpreter that decodes 48 large answers, which gave 20 s | Another process reads, with the same limit of 6 s. It waited 0.10 s | Fails on 0.2.0 |
| holder-exits-for-donors-cut | Its client's config [names no cluster](bugs/nameless-config-takes-either-cluster.md), and the cluster was restored | The config has `cluster` | Not run |

`late-server-needs-deleted-table`, which [had needed an edit](changed-tests-of-0.6.0.md#the-testers-older-scripts), held as it is.

### Known bugs without a script

These were only looked up. Three of 0.5.0's stand and were in neither the README nor [the list](open-bugs.md) at 2a93fe23:

- An expired authority in `ca.pem` is never refused, since trust anchors have no dates.
- Two volumes that were formatted in the same second can have the same inode and birth time, by which embedded stores' directories are told apart.
- Of [passed-server-copies-again-and-again](bugs/passed-server-copies-again-and-again.md), a server that fetches or hashes more slowly than the chain writes never arrives.

## The drill

Of seeds 7000 to 7199, **195 passed.** 56 of the 200 began with an earlier release: 11 with 0.1.0, 13 with 0.2.0, 18 with 0.3.0, and 7 each with 0.4.0 and 0.5.0. Of seeds 7200 to 7319, which ran after the drill's own mistake was mended, 117 passed.

| Seed | Fewest steps found | Rule that broke | Cause | State |
|---|---|---|---|---|
| 7034 | 0,5,11,12 | copies stay short | [A restored cluster let a needed holder go](bugs/restored-cluster-lets-a-needed-holder-go.md) | Fixed |
| 7228 | Not shrunk | The same | The same, just after a change of leader | Fixed |
| 7151 | 0,2,6,7,9 | does not serve | [A refused promotion strands the only archive](bugs/refused-promotion-strands-the-only-archive.md) | Stands |
| 7288 | Not shrunk | a refusal changes | Its sibling: the refused follower is no member any more | Stands |
| 7315 | 0,2,5,14,19 | does not recover | [A stopped mirror misses the new voter](bugs/stopped-mirror-misses-the-new-voter.md) | Stands |
| 7069 | 2,3,5 | verify passes a flip | In `orders/1`, of a block that was rewound. `verify` passes over those on purpose, since a failed write may leave half of one | Stands |
| 7100 | 6,7,8,9,10 | verify passes a flip | In `base/top/2.nodes`, after a restore that kept the holders. By its manifest a fold had begun, so that record may be torn and is read from a layer. That cause was only read | Stands |
| 7112 | 1,3,4 | a sound disk does not verify | The drill's mistake. It left out the changelog's `adopt --no-history` for [a follower that 0.3.0 made a voter](bugs/upgraded-voters-history-is-not-missed.md) | It takes that step now, and passes |

The two flips are further cases of [the bytes that no read uses](bugs/verify-passes-flips-in-small-files.md). The drill was not taught to excuse them, since the manual promises any bit.
