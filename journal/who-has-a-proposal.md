# The log decides when a proposal is lost

**Problem.** A server that lacked a proposal asked every other fork server. If one did not answer, it asked the leader how long that one had been silent, and compared that with timers of its own.
Each server thus had its own picture of who is a member and who is alive, and many bugs were a gap between two pictures: [a stale list of members](bugs/stale-server-gives-up-live-proposal.md),
[a deaf asker](bugs/waker-gives-up-live-proposal.md), [silent holders](bugs/published-called-lost.md). With 54 servers an unknown id cost 53 messages, and one silent server made every such id `unavailable` for 70 s.

## Options

The slot must not get longer, so the least that a design may add to its path is nothing. Only the last option was built; the others were reasoned about, and not timed.

| Option | Log entries | Against |
|---|---|---|
| `publish` logs the id and its copies, and waits | One a proposal | A round trip to a majority, and a sync, before the validators hear of the block. No publish during an election |
| It logs beside the copying, and waits for both | One or two a proposal | With small blocks or slow syncs the log is the slower of the two |
| It logs and does not wait | One a proposal, and one for each copy that comes or goes | The entry can die with its server, so the table may be incomplete all the same. 54 writers |
| **Heartbeats carry the ids, and the leader logs what changed** | About one a second in all, and one for each proposal that is lost | The table is up to two seconds behind |

## The design

The table (`crates/control/src/custody`) has up to three *keepers* for each published proposal. For each fork server it has its *run*, a random name that a restart changes, or says that it is *out*.
The leader plans it by a pure function, from the same account of silence as the map. A server asks only a proposal's home and keepers, all at once. Until it is listed, the home's first two spares stand in for those.

The hard part is an id that is **not** listed, since that may be a secret, nothing at all, or a second old. Three rules make its absence certain:

1. A server remembers each published id that it has had until the log has it, and meanwhile answers "dropped" and not "I lack it".
2. So the home's "I lack it" is proof, if it names the run that the table has.
3. A new run, or a server that goes out, counts only after a *roll call*: an entry raises a number, and every server that is not out sends a heartbeat that it made after learning of that. This uses no clock.

A listed proposal with no keeper left gets a roll call too, and then the leader logs `GiveUp`. The chain is unchanged, and the gravest promise still rests on that entry alone: a commit is told of a loss only after it.
So is any call while a server is out, or the table is full. A wrong judgement of silence thus costs a needless loss, and never a wrong answer.

| Detail | Why |
|---|---|
| The table is empty until a server seals a proposal or is asked for one | Other clusters log nothing new. The first unknown id waits up to a second |
| The number of a roll call also comes in the reply to a heartbeat | A server with a hung or full disk applies no entries, and would hold up every roll call |
| It is part of the stamp, so copies of the state, restarts and backups have it. A restored cluster starts with none | Proposals are in memory, so no restored server has one |
| Its rows are only added, newest first, and are compacted when half are stale. It comes first in the stamp | The chain file keeps each stamp up to its last changed byte, for good. At the end, each entry would have saved the whole map again |
| At most 4,096 ids. A server with 4,096 dropped ids waiting begins a new run | The first version refused its publishes instead. One proposer could then have stopped the others |
| While the table is full, an unlisted id that its home and spares deny is asked of all | It was at first given up. An independent model tester published 4,320 and showed that this ended a proposal with two live copies. So a remnant of the search is left for overload |

**Deleted:** the search and its 50 ms head start, `is_away`, `runs_no_store`, the question about silence, the check that all members had been asked, and the roster of a closing store.
**Not deleted:** the two limits of silence (a lease and 10 s, or 3 s with refused connections) moved into the planner. A single limit would either outlast a client's 5 s of retries after a crash, or lose proposals to a pause.
The rule that a removed server commits no proposal stays too, since its secrets are in no table. A call waits up to 3 s for a pending verdict, but nothing is decided by that time.

**A wrong guess.** The plan was to save some hundred lines. The program grew by about 760, over half of them pure. What is gained is one judge, whose rules a simulation can check.

**A failure whose cause was not shown.** `…_behind_refused_connections_is_never_committed` once got `unavailable` from a server that had just returned, for an id that it had already seen given up. That answer needed a verdict of the table at the time.
It no longer does once the home has answered. The test then passed 13 runs of 13, but it had passed before too.

**Still so.** A server that is cut off serves its copy until it hears of the loss. Absorbed sub-blocks and copies under way were [two further gaps](bugs/lost-proposal-is-read-again.md) at first.
**New:** a mirror's copy ends when the members have all dropped theirs, and a proposal whose keepers are all out is given up even if nobody asks.

## The slot, before and after

Three voters and three followers on one shared machine, with test builds of a4e50742 and of this change. `bench` had `ahead=2`, 200 transactions a block, 12 validators and 2 builders, for 30 or 40 slots. Each figure is one run.

| | Load | Before | After |
|---|---|---|---|
| Median slot in ms, by turns with the old first | 80 to 94 | 141, 140, 111 | 166, 152, 130 |
| The same, in mixed order | 126 to 181 | 331, 258, 158 | 229, 232, 150 |
| The same, both at once, with syncs of 15 ms | 114 to 122 | 236, 182, 197 | 219, 222, 196 |
| In those last runs: median `publish` in ms | | 64, 50, 49 | 68, 56, 49 |
| Median commit in ms | | 31, 30, 31 | 33, 31, 31 |
| Server CPU a slot, in ms | | 493, 501, 498 | 486, 503, 492 |
| Log entries; kB of the chain file | | 41; 12.2 | 63 or 64; 13.8 |

The first row looked like a loss of 8 to 18%, and the second like a gain, so the third gives both the same disturbance. Its slow syncs would add 15 ms to any call that waited for the log, and neither call shows that.
The CPU is the same. Runs differ too much to rule out a tenth of the slot either way, and 54 real servers were not measured. A commit can queue behind the sync of one of the new entries, of which there is about one a second, with 75 bytes of the chain file.

## Tests

`control::custody` has each rule, and 400 seeded runs in which servers stop and restart, leaders change, and heartbeats come late or out of order. `chaos` has the promise `lost_for_good`, and a load
in which a builder releases what it has just published. The planted bug `lost-before-listed` takes "dropped" for "I lack it". It was caught once in a run of 40 s, and three times in one of 120 s.

The tests of `server::proposals`, `server::spare_copies`, `replica::tenure` and TypeScript are unchanged. These were changed or removed:

| Test | It checked | Now |
|---|---|---|
| `roster::a_store_that_is_closing_still_has_the_followers_for_members` (removed with its function) | A closing store does not take live followers to have left, and so call their proposals lost | No store judges that. The verdict needs `Replica::current`, which fails without a store. `a_copy_is_found_though_its_home_forgets_…` shows that a home missing from the members is no loss |
| The fake network of the store's tests: `runs_no_store`, `is_away` | It stood in for the judgement of silence | `judge` in `proposal_rules.rs` stands in for the log. The three tests of giving up pass it, and keep every assertion |
| `a_published_proposal_outlives_its_server_…`, `no_proposal_is_called_lost_while_…` | A secret whose home is down is `fork_not_found` | The same, but asked with that `judge`. A store alone now says `unavailable` |
| `mirroring::a_secret_proposal_is_like_none` | The reply equals the constant `Unknown` | It equals the reply for an unknown id, byte for byte |
