# For five seconds after an election, dead holders counted as answering

**Seen** as a rare failure of `commits_are_refused_while_layers_pile_up_too_high_…` on a busy machine, with 141 layers where 100 are allowed.

**How it was traced.** The same steps ran as a script that kept the logs. In one run the leader judged its machine slow, and the leadership moved. A second later the voters took blocks again, until the pile met the other bound, at twice the budget.

**Cause.** A new leader cannot call a holder silent until all have had 5 s to find it. Meanwhile it told the fork servers that none was. So they lifted their refusals, and also put dead holders back at the front of their routes.

| Option | Verdict |
|---|---|
| Judge by the copied table at once | The copy is up to ten heartbeats old, so it misses a recent death or return |
| Say nothing for 5 s | A holder that has come back stays silent for as long as leaders keep changing |
| **Name the holders that this leader has heard, and leave the rest as they were** | Kept |

**Tests.** `a_new_leader_lets_no_more_layers_pile_up` in the command line's `spread.rs`, and `a_silent_server_stays_so_…` in `control`.
