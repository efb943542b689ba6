# Upgrades that roll, and go back

**The problem.** Every release raised the peer protocol's number, and servers demanded an equal one. So an upgrade stopped all servers, could not be tried on one, and could be undone only from a backup. A study rolled a trial release over 13 servers without missing a slot, and found what an old program then did with a newer cluster: a voter stalled while `status` called it ready, a stopped one called its store corrupt, and a holder served on.

## What was built

The log has a **cluster version**, and `admin finish-upgrade` raises it. It took about 500 lines more in the crates, without tests. One rule covers every channel:

> Each call says which version its sender knows the cluster to have, and which its program supports. A server that hears of a later version records it in its superblocks before it looks at what came with it. If it does not support that version, it takes and gives nothing more.

| Channel | Where the version is |
|---|---|
| A call over gRPC | The envelope, and the first piece of the reply |
| A bare connection | The introduction. A raise makes the caller open a new connection, so frames did not grow |
| A holder that nobody calls | The reply to its heartbeat |
| A mirror | The same envelope and pieces. Its own word counts for nothing |
| A backup | The donor's status before and after a copy, and each batch of the log |
| A volume | The head of its superblock, and failing that the stamp |
| A refusal | Its first words, which are frozen. That is how a program learns that it is too old |

A round to a holder costs two more atomic loads and a few comparisons, and an entry the same. That was not measured. A query never waits for the superblock, since it stores nothing.

## Choices

All were reasoned, and only the chosen ones were built.

| Question | Chosen | What lost, and why |
|---|---|---|
| When a volume is barred | On any member's word, if [both show the same founding](bugs/stray-founder-raises-the-cluster.md) | **Just before applying the entry,** as the study had it. A voter logs entries long before it applies them, and an empty server copies a state without applying any. Either could go back to the old program with bytes that it would call damage |
| Peers at different versions | A caller that lags is answered, in the form that it asked in | **Demanding the same, and retrying.** Every message would have one form. But servers apply the entry milliseconds apart, and a round to a holder that is ahead would fail in mid-slot |
| A server that goes back after the check | It stops before the entry, which every program can read | **A second phase, in which each server promises.** A promise would have to bar the volume, so a refused raise would have ended going back. And a snapshot forgets it |
| A dead server | The raise waits until it is removed or replaced | **Going on without it** is safe, as the last row shows. But it could then return only with a new program, which its operator should decide |
| A program that is too old | It stays up, not ready, and says why. On a barred volume it exits | **Always exiting** leaves the reason in a log alone |
| The number | The release's: 7 is 0.7 | **A counter,** with which an old program cannot name the release that it needs |
| An empty server's word | The first version, as a lower bound | **Its program's oldest.** A program two releases on would then have raised the cluster by hearsay |
| A restored cluster | The version of its backup | **The program's newest** would let a restore end going back in silence |
| The command's name | `finish-upgrade` | `raise-version`: the chain has a version and a `RaiseVersion` already |

## The second program

`tools/next-release.patch` adds a request, a log action and a field of the stamp at version 7. Its hunks have no context, and each rewrites a line that seldom changes, so variants that others append do not break it.

`.ci/roll` builds it in a copy of the sources, with Cargo's `build-dir` set to the main one. A changed `codegen-units` gives the patched crates and their users files of their own, and the rest are shared: 15 crates and 9.7 minutes of CPU. A build of its own would compile every dependency again.

The rolls have three holders, 20,000 leaves, two builders and four validators, in 1 s slots. Each makes 22 restarts by SIGTERM. All runs were debug builds on four cores of a machine whose load was 55 to 110, where a slot with no restart took 0.1 to 0.8 s. No answer was wrong in any.

| Run | Missed | Longest slot |
|---|---|---|
| Three voters and a follower, twice | 0 of 60; 0 of 60 | 0.86 s; 0.83 s |
| Five voters with one dead, three times | **4 of 30; 3 of 30;** 0 of 90 | 1.54 s; 1.18 s; 1.07 s |
| `chaos` with both programs and a mirror, one seed | No violation in 1.06 million answers | |

The two runs that missed slots ended there. Their medians were up to 0.56 s, and no slot had the gap of an election, so we take the misses for want of cores. The test's limit was left as it is.

**It was the load.** The same cluster and workload were run again on four cores, with the debug build alone, and restarts by SIGTERM one after the other. No slot was missed.

| Voters | Busy loops on those cores | Restarts, of which the leader's | Slots | Median | Longest |
|---|---|---|---|---|---|
| Five, one dead | None | None | 20 | 84 ms | 121 ms |
| Five, one dead, in two runs | None | 153; 45 | 170 | 71 and 80 ms | 426 ms, with no restart |
| Three | None | 62; 20 | 70 | 55 ms | 162 ms |
| Five, one dead | 16 | 14; 4 | 30 | 176 ms | 525 ms |
| Five, one dead | 40 | None | 20 | 225 ms | 289 ms |
| Five, one dead | 40 | 16; 6 | 40 | 299 ms | 678 ms |

So a restart can double or triple a slow slot, and the test fails once a plain one takes about 0.4 s, as it did in those two runs. It can also fail by chance, if the machine or its disk stalls for 0.9 s.

A third test puts a voter, a follower and a holder back to the old program: on their raised disks, on snapshots from before the raise, and on empty ones. It does the like with a mirror, backups and restores. Each names the release, and a raised disk stays the same byte for byte.

## Golden bytes

Postcard names nothing, so a field that moves changes a message in silence. Hand-written samples covered the stored types, and of the requests only the holders' queries.

| Option | Verdict |
|---|---|
| Writing each sample by hand | Hundreds of them, and nothing notices a nested variant that has none |
| `serde-reflection` | Not tried. It gives a schema and no bytes, and keys types by their bare names, of which we have several twice |
| **A deserializer that makes values up** | Kept, in `tools/golden`. It follows every variant of every enum, and postcard must read what it made |

Each struct and variant gets a line with its fields' names, so a swap of two numbers shows too. Three checks keep the set whole: each request must have its reply named, each type that derives `Deserialize` in five crates must be sampled or excused by name, and each kind of a publication's content must be fetched from a real store. Those are packed by hand, and are kept as hashes.

## What it does not do

- The messages are frozen as of a5bb2321: `just golden` only adds lines, where it used to rewrite any. A line can still be deleted by hand, as it must be when its version goes, and only review guards that.
- A reply's type is declared in the test, and not taken from its handler. A changed meaning with the same bytes shows nowhere. Rolling from a real release is the check for both.
- The stamp's JSON has no generated sample.
- A server whose disk has no room for a superblock refuses its peers' calls after a raise, until it has.
- The leader's `status` shows a holder that is too old only as silent. Its own `/ready` and log say why.
- An embedded store has no cluster, and stays at the first version. The first release with a new stored format must decide how one is raised.
- Voters that are all put back to before a raise still hear of it from a follower, while their log lacks it.
- No test with real processes has an old voter meet the entry itself. A unit test has.
