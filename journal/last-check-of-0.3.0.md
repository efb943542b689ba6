# The last check of 0.3.0

It ran on one machine of 32 cores, with release builds, beside other work. The last change of code is e450341.

| Check | Commit | Result |
|---|---|---|
| An independent model tester recorded clients' calls under faults, on six layouts and in four runs of its own fuzzers | 2d24a74 | No wrong answer among 701,000 compared. An aimed case then showed [one](bugs/lost-proposal-lands.md), which e450341 fixes |
| The same checker again, on a whole base | e450341 | No violation among 63,515 compared. A run on a spread base with an archive was stopped at its time limit, before its verdict |
| `forkwood chaos` on new seeds: whole, spread and with archives | 2d24a74; e450341 | No violation in 3.95 million answers; none in 1.49 million |
| `forkwood demo` | Both | Passed |
| The 136 scripts of the bugs of 0.2.0 | e450341 | 132 hold. The other four cannot be set up any more, since a fix refuses their set-up, and have tests in the suite |
| Loaded clusters of 0.1.0 and 0.2.0, whole and spread, upgraded by the changelog's steps, and a backup of each restored on both layouts | e450341 | Every acknowledged block was there. The spread cluster of 0.2.0 had an archive |
| The README's `cargo install` and first cluster, in a new clone | e450341 | As it says. The cluster ran on an earlier build of that commit |

Three of the 132 scripts needed a second run. One had met a port in use, and one its own time limit. The third, `describe-large-genesis`, failed with a wait of 7 s against its 6. Its [account](bugs/describe-large-genesis.md) traces such waits to the script's own interpreter, but we did not measure that again.

The tester's checker reported two answers that proposals.md gives for a proposal whose base has left the window: `block_pruned` from a publish, and `unavailable` from a describe. It then accepted those only where the base could have left.

## What it did not cover

- No tester attacked the last three fixes: the refusal of a publish, the giving up of a proposal before a commit is told it is lost, and the wait for a slow copy. Their finders' scripts pass.
- Nor did one attack the repairs that followed the testers' reports on the full leader, the last holder, the promoted newcomer and the TypeScript view.
- The record had no TypeScript, Aztec or embedded client, no power cut that loses unsynced writes, and no check of access or memory.
- The upgrades above followed a clean stop. Those after a kill were last tried on 8ae18b8.
- Nothing ran under a cgroup's limit, under systemd or Docker, or on several machines.

## Leads that nobody followed

- Three of five voters were once unready during cuts of links, while blocks still committed.
- A server whose list of members is stale might give up a proposal that only a new member holds, and a proposal published on a newcomer might be copied just before its promotion.
- Dismissing a newcomer whose addition was abandoned does not check whether it is a part's last holder.
- `found` and `restore`, killed in their last few disk operations, refuse to be repeated. What they left verifies.
- With `tls` given as an object, an unusable certificate during a silence might throw inside a TypeScript timer.
