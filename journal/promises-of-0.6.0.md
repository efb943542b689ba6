# The promises of 0.6.0, checked on real processes

An independent model tester, who wrote none of the system, recorded what clients sent and got under load and faults, and checked the record against [the guarantees](../docs/guarantees.md).
**No saved block was lost, and no answer was wrong.** One lesser promise was broken.

[The checker](results/promises/check_history.py) shares no code with `forkwood chaos`. It has its own model of the trees, its own hashes and its own proxies. Its clients are `forkwood run`, the Python package, and bare gRPC calls to single servers.
[`results/promises/all`](results/promises/all) repeats the whole check. It needs a second program, built with `tools/next-release.patch`, and Python with `forkwood`, `blake3` and `pycryptodome`.

## What checks each promise

A violation is reported under the name in the last column.

| Promise | Check | Name |
|---|---|---|
| A saved block survives any minority, and its roots never change | Every server's headers against the acknowledged commits, during changes and at the end. Every leaf of the tip from each server, against the model. Disks are emptied and put back | `saved` |
| A fork's operations take effect in order, and it sees only its base and its writes | Each fork is replayed on the model, with its checkpoints, refusals, views and branches | `fork_order` |
| A commit wins only on the tip, also in a reorg | One sequence of tips must explain every commit, squash and rewind | `base_is_tip`, `squash` |
| A read at a block always gives the same | Reads, `changes` and witnesses against the model, also on archives and mirrors | `blocks_never_change`, `archive` |
| A lost fork says so for good, and never diverges | No answer may follow a loss | `fork_isolation`, `view_returns` |
| Roots and paths are those of the trees' page | Equal leaves have equal roots, and others do not. With Poseidon2 the last tip, 600 paths and 200 multiproofs of each run are hashed. With a byte hash every root and path of a fork is | `roots`, `paths` |
| One verdict | An attempt goes to several servers at once, and all are asked about it later | `one_verdict` |
| No stale answers | Each answer must fit a moment of its call. Servers that are cut off are asked too | `no_stale_answers` |
| Events, finality and the window | One event for each cursor on every server, with none left out. Nothing is pruned early, and all is at the end | `events`, `finality`, `window` |
| Proposals | At most one block each, secret until published, and never back once denied | `proposals`, `secrecy`, `proposal_returns` |
| Roles and revocations | Proposers try to commit. Clients are revoked as they work. A removed server's key is tried | `roles`, `revocation` |
| Changes of members and settings, and `admin lost` | Each is cut short by partitions, kills and lost disks. Numbers leap only after that command | `members`, `settings`, `leaps` |
| Every server serves again, and none ends by itself | All are ready within 60 s of each fault. No panic, and `verify` passes on every disk | `recovery`, `crash`, `verify` |
| Without a fault nothing fails, and a break of up to 5 s loses no fork | Each error needs a fault, a lease or a pin that explains it | `needless`, `brief_fault` |

## What this release added

| Kind | Load or fault | Demand |
|---|---|---|
| [Answers before a write is hashed](a-write-behind.md) | Builders send one write a request, with paths at once, later or never, and with reverts and refusals. One has a server to itself, and holders reply 1 to 4 ms apart | The model's answers |
| [The way to publish](opening-a-block.md) | Up to seven fork servers and six holders. Validators repeat a block, leave it or commit it. The origin, a checker or a holder is killed, frozen or cut off within 150 ms of a publish | The same |
| [Large blocks](large-blocks.md) | Two blocks of over 262,144 changes, published and repeated under those faults | The same. A run without one fails |
| [Byte hashes](choice-of-hash.md) | SHA-256 from `hashlib`, BLAKE3 and Keccak. Keys use all 32 bytes, and crowd below the largest | Exact roots and paths |
| [Sick links](sick-links.md) | The kernel drops a link's large packets, all of one way, or all of some connections | Blocks go on within 30 s, and the sick server is not ready. The short ones lose no fork |
| [The safe stop](safe-stop.md) | SIGTERM, with a timeout of 8 s or the default | Exit 0 in time. No fork fails until the wait is over |
| [Mixed versions](rolling-upgrades.md) | Each start draws one of two programs. Half way the version is raised, under a fault | The raise is refused while one old program runs. After it, an old one is never ready |
| A backup | Each run ends with a backup, a restore and an export | The model's leaves |
| `put` of 0 in slot 0 | The checker used to send it as padding | Exactly `invalid_argument`, after which the view goes on unchanged |

The checker got no new allowance.

## The runs

Each had its own seed, and 40 to 110 s of faults. Up to four shared four cores of a machine whose load was 50 to 360, so they say nothing of speed.

| Program | Runs | Faults | Answers | Blocks | Violations |
|---|---|---|---|---|---|
| Before this check's fix: all 22 layouts | 23 | 203 | 1,554,982 | 7,587 | 3 |
| After it, at `38a22bd3`: 8 layouts, with every new kind | 10 | 95 | 238,918 | 1,746 | 0 |

In all but one of the later runs, clients gave way to the machine's load, so they got fewer answers.

**The three violations have one cause:** [a server that returned cost a plain fork whose commit was waiting](bugs/returning-server-loses-a-fork.md), after a break of under 5 s. The seeds were 6817, 6863 and 6865. It is fixed, but for a break that ends just before the 5 s.
The very first run is not counted. It had six violations, each a validator of the checker's own that crashed on a mistake in its script.

## After the last fix

`all` ran twice on the release build of 04c172ee, with the seeds 12000 to 12022. Only comments and tests of the product have changed since. Each took three minutes of 32 cores, at a load of about 90. The tester who wrote the checker did not run or trace these.

| Checker | Runs | Faults | Answers | Runs with violations |
|---|---|---|---|---|
| As above | 23 | 259 | 438,518 | 3 |
| With the two changes below | 23 | 263 | 443,302 | 0 |

All three came from what the checker sent. No rule that judges a record was changed.

- **12020: a block that no client was told it had won,** and 336 violations that follow from that. In an outage of 33 s, a Python commit of a proposal said `outcome_unknown`, and its repeat `unavailable`. That looks like a denial of a commit that happened. But the checker drew new metadata for each repeat, which makes it another call, and a true repeat cannot give that code.
  The metadata was not recorded, so this is from reading. The block has metadata that only the Python client uses, and with its verdict filled in, the same record has no violation. The metadata now follows from the proposal's id.
- **12014 and 12016: `admin lost` was acknowledged, and the numbers did not leap.** It was the second such command within 2 s. The first had made them leap, and blocks had been committed since, but not all servers were ready yet. A repeat does nothing on purpose, so that it deposes no leader, and each cluster's logs have one fence. The checker now sends none after an acknowledged one, which must be enough.

On the same build, the 17 scripts of rank 1 and the three of sick links hold.

## That the checker can fail

- **A planted bug.** A scratch build hashed one leaf wrongly in each guess that a builder's server makes while its round is out. In 15 s the checker reported 293 paths and 1,038 roots. That build also logged 33 guesses and 61 writes that were hashed behind, so the load reaches both.
- **Corrupted records,** by `--self-test`. Ten corruptions were each reported under the right name, the five new ones among them. An eleventh found no place in its record.
- The demands on sick links and on versions have not been seen to fail.

**A wrong guess:** that a fault is over once no extent moves. With slots a tiny state gets new extents every two seconds, so errors would have been excused for up to 15 s more. Those layouts wait only until no extent is short.

## What nothing here checks

- **Time.** Whether forks stall each other, the slot, and anything at 2 billion leaves or on many machines. States had 20,000 to 500,000 leaves.
- **That storage stays bounded** under 300 held forks, and any limit on memory. Runs only have to fold and prune.
- **Disks:** full ones, failed syncs, flipped bits and power cuts. A kill keeps what was written, and the data was in memory. `forkwood chaos`, its trials and the drill have those.
- **Restores** that found a cluster, from survivors or at an earlier block. Followed backups, imports, and upgrades from 0.5.0.
- **That the winner is not hashed again.** The servers' counters are printed, and not judged.
- TypeScript, the Aztec connectors, the embedded store, dry runs and key lists, your own genesis, hostile clients and certificates that expire.
