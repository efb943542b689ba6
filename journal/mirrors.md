# A fork server that another company runs

**The problem.** An independent model tester put a follower beside a validator 150 ms from the cluster, and its time fell from 3.3 s to 1.3 s. No operator can offer that. A follower's certificate has the role `peer`,
which can rewrite the log. The follower is also listed, so it got 2 of a builder's 8 secret forks, it relays blocks to others, and it holds back the floor.

| Option | For | Against |
|---|---|---|
| A program on the readers' calls: `export`, then `events` and `changes` | No new trust on the servers | Block numbers, proposals and verdicts would have to be rebuilt beside the log. `changes` is twice the steps, and published work would not come at all |
| The peers' service, with a filter by role | Least new code | That service trusts its callers with memory, takes bodies of 2 GiB and runs on the threads that send heartbeats |
| **A follower's tasks, over one call of the clients' service** | The feed, read index, state copy and comparison of chains are those that the fault tests already cover. The call has a reader's budget and takes 8 KiB | A mirror must be of its cluster's release |

So a mirror is a follower with one flag. `Links` sends all its requests to `Pull`, and it starts no task that gossips, enlists or sends heartbeats. On the member, two lists say what it may ask: one of the replica's requests, and one of the store's.

**What the lists had to change, and not only allow.**

| Request | As a follower gets it | Why that would not do | For a mirror |
|---|---|---|---|
| Entries | Before they are applied. A plain commit on a stale base loses its steps | A fenced commit, a stale version and every losing proposal keep theirs, and each loser keeps its roots and metadata | Only after the verdict. An entry keeps its content only if that is the block which its attempt became |
| Where a proposal is | `Secret`, with its maker's name | It shows that the id exists | `Unknown` |
| A session of a copy | Any id, 16 at most | One caller could take all, and keep a voter from recovering | One for each identity, from a pool of four |
| A session's window | Kept until the session ends | A caller that never ends it keeps deleted files open | Counts against the spare disk once it is pruned |
| A piece | Its place is taken for granted | A panic stops the server | Checked against the tree's size first |
| Publications | Pushed, and fetched from the origin by way of relays | Nobody knows the mirror | It polls one voter, which gives the steps from its own copy |

**A loser's entry cannot just be left out.** The first plan was to send a blank in its place. But each entry makes one record of the `chain` file, a repair takes those records by offset, and the refusal of an attempt
decides a later entry with the same id. No verdict depends on a candidate's steps, roots or metadata, so the entry keeps its attempt, base and links, and the mirror reaches the same verdict by the same rules.

**Proving cost no code.** With no source of layers, `Store::apply` already hashes the steps and compares the roots, and a published block is run on the mirror's own base in any case. The trap was what happens next.
A follower that cannot get a block's layer copies the state after 15 s, and so would have taken the lie together with its roots. So would one that is told that the log is purged. Hence one rule: a mirror copies only into an empty
directory. The price is that a mirror which was down for long needs its owner. A setting that copies anyway was left out, since it would quietly undo the proof.

**That rule was first too strict.** A mirror was also refused `HoldLog`, so that it could make a voter keep nothing. Beside two runs of `chaos`, whose logs are tiny, both mirrors finished their first copy, found the log gone and
exited for good. A large state would do the same with the default log, since its copy is checked and indexed for long after its chain was taken. So a mirror may have the log kept as a joining follower does, which is bounded,
and may repeat its copy until it has been ready once. The first try at that shared the followers' note of a copy, which also keeps the floor from passing overdue pins. A mirror
now has a note of its own, which only the log reads.

**Later,** a mirror learned to [prove a second copy](bugs/late-mirror-exits.md) from an archive's witnesses.

**Identities.** The cluster's revocations are names, and the owner's clients have names from another authority. Had the mirror enforced the log's, revoking the cluster's `alice` would have shut out the owner's.
The cluster's limits are left out likewise, or the operator could set the owner's memory.

**Measured,** with three voters, a million leaves and blocks of 8,000 transfers, on an unoptimised build at a load of 90 to 130. A relay added 150 ms and no limit on the rate. The validator was in TypeScript, began
when the publish had returned, and was timed from opening its view to its roots. The two ways alternated.

| | Four runs |
|---|---|
| Validator on the cluster, 150 ms away | 1.41, 0.94, 0.91, 1.00 s |
| Validator on a mirror that is 150 ms away | 0.81, 0.67, 0.84, 0.63 s |
| The mirror's CPU time for a block | 0.60 to 0.74 s |
| Its first copy | 7.4 s |

The gain is smaller than the tester's, because a validator's view has since come down to about three round trips. It is larger for code that reads key by key, and for many validators behind one link.

**Under faults.** A mirror ran beside two runs of `chaos`, one with holders, whose logs were made long. Through 22 faults, 954 blocks and 92 rewinds it changed its voter several times, pulled no layer and ended at the cluster's tip,
and `forkwood verify` passed on its disk. No client read from it meanwhile. One of the runs broke `recovery` at a load of about 500, because an archive had not folded in time. That was not looked into.

**Left open.** A winner's steps cross the link twice, as the publication and as the entry. The proposer's key list is not passed on, so the first validator sends it to the mirror.

## In `chaos`

Those runs judged none of a mirror's answers. Now `chaos --mirror` has one among its servers, with an authority of its own and its own proxies. It meets the faults that a follower does. A third of what readers send anywhere
goes to it, so validators, old blocks, witnesses and strangers' tries at secrets needed no new actor. It also has an indexer, and the last audit.

| Question | Choice | Why not otherwise |
|---|---|---|
| An honest cluster gives the same answers whether or not the mirror proves anything | Its counters are recorded whenever it is ready. It must have pulled no layer, and copied nothing unless it was emptied | A lying voter would need a second, planted program in every run. `server::mirrors` has that case |
| It exits by design when the log has left it behind | That is recorded, and it is emptied. Any other reason needs a damaged disk. An exit with no fault shows as needless errors | With a long log, the path that the first runs found broken would never be reached |
| Should the seed draw it? | No, it is an option. CI has one test of it, with no load | It would change the faults of the seeds that CI runs |

Eleven runs of 30 to 55 s, at a load of 80 to over 230, had it answer 53,000 calls and emptied it five times. None of its answers broke a promise. Three runs broke `no_needless_errors` on a member. In each, the verdict on a released proposal
took longer than the 3 s that a call waits for it, at a moment when the median commit took 1.1 to 1.6 s. Two of those seconds can go on timers. One also had a proposal whose parent could no longer be copied.
Six runs without a mirror broke nothing, and their longest such calls took 1.2 to 3.1 s. So the machine is the likely cause, but that was not shown.

Three bugs were planted, in one build. `mirror-own-tip` gave 170 stale answers in 15 s. `mirror-copies-again` was missed in 90 s of `pause`, which never held the mirror for long enough, and was caught in both runs of `lose-zone`,
which is always long. The third had the mirror ask for layers as a follower does. It had no effect, since a member refuses that request, and was removed. So only a test of the checker shows that a pulled layer is reported.
