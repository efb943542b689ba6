# A generator of operators' actions

**The problem.** Of the 345 bugs of 0.5.0's development, independent model testers found 324 and [the chaos checker](chaos.md) one. The checker never drains, backs up, restores or upgrades, and most of the bugs that lose data take a few such commands and no race.

**The choice.** `tools/drill` is a Python program that plays seeded steps, one at a time, on tiny real clusters, through the command line alone. [Testing](../docs/testing.md#operators-actions) says how to run it.

| Not chosen | Why |
|---|---|
| More faults in `forkwood chaos` | It is part of the program, so it could not be run against a release, and its checker allows for concurrency that these bugs do not need |
| A deterministic simulation | The servers read clocks and files in hundreds of places. It would also miss mounts, certificates and commands |
| Start from the fixtures of each release | The released programs can make any shape, such as an archive that became a voter. So upgrades are played only if those are given, and not in CI |

## The design

- **A plan** depends on the seed alone. It has a shape (one or three voters, whole or spread, up to two archives, a mirror, an earlier release), and three rounds of traffic, faults and commands. Each seed leaves out 40% of the actions.
- **Every choice is a hash** of the seed, the step's number and a label. So a step mostly does the same when others are left out, which is what shrinking needs. Processes are not scheduled by the seed, and file calls are counted across threads, so a replay can differ.
- **Faults belong to no action.** Any start or command on files may have its Nth file call fail or kill it, by a preloaded library. That sees syncs, reads, writes and the standard library's calls, but not those that `Disk` makes through `rustix`, which open, list, rename and delete. Any start of a whole cluster may find a volume late or a server down. An admin's command may be killed and repeated.
- **Faults stay within the guarantees' assumptions,** or every loss would be excused. A server loses data only while its peers are well. It counts as well again when `/ready` says so.
- **The model** has the chain, with what each block's fork answered before its commit, and who is revoked. An old block is *kept* once an archive has said that it has it, and must then never be called pruned. It is *owed* until a fault may have destroyed its last copy, and must then read at the end. A removal changes neither set unless it names the loss. The model hashes nothing: the chaos checker does that.

## Acceptance

The test was to find five of the bugs that were known at 0.5.0 (cd8b2a00), with no steps written for them. It found six. One seed of each row was played on 7f0d6810, which has the fixes, and passed.

| Bug | Rule that broke | Seeds | Which run |
|---|---|---|---|
| [restored-archive-is-believed-empty](bugs/restored-archive-is-believed-empty.md) | denies a block | 9, 41, 48, 58 | In order |
| [forced-drain-leaves-holder-unmarked](bugs/forced-drain-leaves-holder-unmarked.md) | drains a majority | 25, 46 | In order |
| [verify-passes-flips-in-small-files](bugs/verify-passes-flips-in-small-files.md) | verify passes a flip | 38 | In order |
| [former-archive-sheds-needed-layers](bugs/former-archive-sheds-needed-layers.md) | does not serve | 29 | In order. It showed as a new server that the former archive had no layers for, and we name the bug from that |
| [mirror-without-chain-file-trusts-again](bugs/mirror-without-chain-file-trusts-again.md) | mirror trusts again | 798, 2515, 2869 | Selected |
| [empty-holder-is-ready](bugs/empty-holder-is-ready.md) | does not commit | 2188 | Selected |

**Only four came from seeds in order,** of which about 106 ran, with all four earlier releases given. Four shared cores played only 4 to 12 seeds a minute. So we then listed the plans of seeds 300 to 2,999 with `--rounds 1`, and ran the eight that had one voter, no archive, and either a mirror with a deleted file or holders with a roll. An earlier way of drawing had found the mirror's bug and [missing-span-says-pruned](bugs/missing-span-says-pruned.md) within its first 40 seeds, unselected. Shrinking took seed 25 from eight steps to three.

**How it was tuned.** Its author had read the list of bugs and their scripts first, so this is no blind test. No step names a file, a server or an order of steps. But several general actions are there because a known bug had shown the need: the roll that trusts `/ready`, the founder's file that is not copied, the follower that becomes a voter, and the flips before `verify`. The weights changed three times:

1. Ten steps drawn evenly, with servers chosen evenly, passed 16 of 16 seeds. Few faults were followed by a command that could suffer from them. So steps come in rounds, mostly stay with the last server, and prefer archives and mirrors. About 60 seeds then gave four of the bugs.
2. By our estimate a drain or a forgotten file would have met its known bug in under 1% of seeds. So a drain now often goes on to a server's peers, files are forgotten more often, and many plans begin with a revocation.
3. A quarter or more of the faults had nothing to act on, so each step has three substitutes.

## Other finds

| Find | State |
|---|---|
| `verify` passes flipped bits in `base/top/T.nodes` of a spread cluster's backup (seed 83), in what look like records of incomplete nodes. A restore from it verifies. It also passes flips in slots that were never written, so the drill flips no zero byte | The first is [fixed](bugs/backup-is-left-half-folded.md). The second stands |
| `found` takes an archive of a restored spread cluster without `first-holders.toml`, and it then waits for ever. Without that file the voter of a whole state does not know of a restored archive | [Fixed](bugs/found-without-first-holders.md). Until then the drill avoided the first and excused the second |
| An archive of 0.2.0 that was down over the upgrade ran once, and then without its volume. Its blocks were called pruned (seed 4) | Seen once on 0.5.0, and passes on 7f0d6810 |

On 7f0d6810, 112 of 114 new seeds passed, and none lost data or gave a wrong answer. One failure was the second find above, and the other a false alarm. At the rates of the acceptance run, so few seeds would miss most bugs as rare as the mirror's.

**False alarms** were all the model's. It expected a backup, and a sound `verify`, of an archive whose blocks it had itself thrown away with what lay under a mount point. It took a `found` that failed after its last write for undone. With too many jobs, or an unoptimised build, its limits of time ran out.

**What it lacks.** It does not play backups in shares, `restore --block`, the migration of parts, a user's own authority, full disks, or two commands at once. It reads few leaves of each block. The mirror's rule is checked only in clusters without an archive.
