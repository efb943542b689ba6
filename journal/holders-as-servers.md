# How did the planner and the holders become servers?

**The problem.** [The planner](planner.md) is a pure function and [a holder](holders.md) is a store. Something had to carry heartbeats and orders, found a cluster that is spread from its first second, and run
a thousand holders on one machine. The old design had 10,011 connections at 96 servers, and 198 did not start on six cores.

## Choices

| Question | Taken | The other way, and why not |
|---|---|---|
| What a holder is told | Its own orders, the addresses of its twins, and a digest of the members. The leader prepares every reply once a second | The study sent the map to whoever had an older one. At 20 billion leaves in twelve copies that is 14,000 holdings, to 1,000 servers, at each rise of the floor |
| Where a heartbeat goes | To the leader. Any fork server passes it on, and the reply names the leader | To any voter, with tables swapped. That halves nothing at five voters, and makes every fact a second older |
| The holder's process | A server of its own kind, which shares the listener's lobby and the gate, and then speaks only the peers' protocol | A fork server with its calls switched off. It would keep three runtimes, the memory account and a poll every 100 ms, a thousand times over |
| Both roles | The same holder inside a replica, with its files in `extents/`. One heartbeat has both reports, and a store asks its own process with no connection | Two heartbeats would overwrite each other in the leader's table. Dialling itself needs no code, but a server's public address need not be reachable from its own host |
| The first map | `init` writes the holders' zones and addresses. Each founder deals from those with the planner's own placement, and the map is part of the founding's digest | Seeding by any fixed rule and letting the planner find the extents as strays needs no file. But the cluster could not read for its first five seconds, and might then move much of what was just seeded. A finished map from `init` would not do for a restore, whose sizes `init` does not know |
| The size of a local cluster's extents | The largest that cuts the seed into 32, and into two for each server | A fixed 2^12 makes ten new extents a block at the peak. A fixed 2^16 cannot spread a test's 60,000 leaves |
| A fork server that is cut off from holders | It pings one copy a second, in the order that a read would take. It is unready only if a voter reaches what it does not | The reports between all pairs told it before. The leader's list of silent holders cannot: a holder that dials out may refuse all who dial in, and every server would then be unready. The pings also open the connections before a slot needs them |
| Two servers with one id | The leader refuses a heartbeat from another address while the first is fresh | Each would have rewritten the other's address in the map, once a second |

## What was wrong at first

- **A server that gave up its second role was never made up for.** Its heartbeats went on, so it was not silent. The table now keeps the time of each server's last report *as a holder*.
- **A fork server's directory opened as an embedded store.** With no floor it would have deleted layers that no holder had folded, and `export` failed with "no peers". A top without a floor is now refused. The ported tests of `run --data` and `export --data` found it.
- **The first map was not one that the planner would leave alone.** With 1,000 holders, 42 of 491 extents began to move at once. Dealing now repeats the planner's improvements until there are none.
- **Reads of the holders shared Raft's four threads.** At a width of 334, on a machine with a load of 150, one builder's 4,000 keys went to 133 holders a tree, and the voters went through nine terms in a minute. Those messages now have threads of their own.

## The tests of `grow` and of parts, on real processes

`grow` had 22 tests, most of them about its own steps: drafts, a plan on disk, restarts in turn, and being killed between those. Now there are no steps. The store's tests are in [tests-of-the-strided-base](tests-of-the-strided-base.md).

| Promise | Old test in `cli` | Now |
|---|---|---|
| A whole base is spread and widened under load, with the same answers | `growing::a_whole_base_becomes_spread…` | The same test. It now also allows no restart and no failed block |
| A whole base is not given up early | `…the_command_says_what_to_start…`, `spread::a_server_that_cannot_read_the_base_becomes_no_voter`, `…issued_after_an_abandoned_growth…` | `growing::on_real_hosts_a_whole_base_stays…`, `spread::a_voter_that_joins_with_a_zone…`. A config no longer says whether the base is spread |
| New holders refuse revoked names | `…keeps_what_was_revoked_and_moved…` | `growing::on_real_hosts…`. No config has parts to keep |
| A growth ends beside dead, drained or removed servers | `…restarts_no_voter_beside_a_dead_one…`, `…an_older_server_is_removed…`, `…names_a_dead_follower…` | `growing::a_base_is_spread_beside_a_dead_voter…`, which waits for none of them |
| A lost holder's share goes to a new one | `…ends_beside_a_lost_holder…` | `growing::a_new_holder_makes_up_for_a_lost_one…`, which then reads from the new one alone |
| Removing a new holder leaves nothing hanging | The three tests of a new holder that was removed | `growing::a_whole_base_folds_by_itself_again…` |
| A kill of `grow` harms nothing | The three tests that killed or failed it | The command is gone. `hosts::a_server_whose_issue_stops_halfway…` covers `issue`, and the simulator kills leaders and takers |
| Configs of 0.1.0 are taken | `…takes_the_configs_of_the_first_release` | `hosts::servers_and_clients_are_issued_from_the_configs…` |
| What is not there is not counted | `spread::a_holder_without_a_state…`, `…of_a_removed_voter_are_listed…`, `last_copies::a_dead_holders_parts…` | Their namesakes, on `extents.short` and `extents.unreadable` |
| No removal sheds a copy unasked | Two tests in `spread` and three in `last_copies` | Their namesakes. Where the old command refused, the new one may move the data, so they check that it arrived. A dead holder no longer goes unasked either |
| A holder takes no other's files, and `verify` notices a lost share | `volumes::nor_does_a_holder…`, `backup::a_holder_that_has_lost…` | The same, on `extents/` |

An independent model tester compared these with their old forms, and restored two checks:

| Lost | Restored in |
|---|---|
| A new server gets the names that only some config revokes. The heir revokes by command | `hosts::a_new_server_is_given_the_names…` |
| Beside a removed voter, all five other servers fold. The heir looked only at the floor | `spread::a_removed_voter_that_is_left_running…` |

The heir of `a_server_that_cannot_read_the_base…` has no server that cannot read. The new design's way to get there, [holders that nobody can call](bugs/holders-that-nobody-can-call.md), was a bug, and now has tests.
