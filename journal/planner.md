# Who decides where a spread state's data is?

**The problem.** Each server of a spread base decided from its own picture of the others what to hold, fold and give up. A review put 50 of
our 368 bug files down to that. A lost machine's data was never copied again, moving a part took two edits and two restarts, and
the reports between all pairs made 10,011 connections at 96 servers. At the peak the state gains 576 million leaves a day.

**The decision.** One map in the log, and one pure function on the leader that changes it: the crate `control`. A study of scaling out gave the outline: extents of
2^24 leaves (0.8, 2.4 or 2.8 GB), a floor of two block numbers, and "add, prove, then release". It had never been built or checked. This entry
says where we left it, and why.

## Options

| Choice | Options | Taken, and why |
|---|---|---|
| What a *copy* is | Place each extent by itself, as CockroachDB places ranges, and let a fork server pick holders that cover the base. Or keep holders in groups that each have one whole copy | Groups. With 123 extents on 192 holders in twelve copies, a greedy cover of a random placement asks 22 to 24 holders (five draws), and a group asks 16. A round waits for its slowest holder: bare messages to 7 holders made a builder's chain 2.2 s, and to 15 made it 3.4 to 3.9 s. With one copy a zone the two are the same |
| Where the group is recorded | On the holder, or on each holding | On the holding. Otherwise a cluster with no spare could not heal, though holders of other copies have room. Such a *guest* moves off when there is a better place |
| A stampede | The study waits for an operator if a third of a zone is silent, and needs an exception so that a single holder is replaced. Or limit the holders that fetch at once | The limit: a tenth of those that serve, and at least three. It needs no operator and no exception. Urgent work counts only the takers of work as urgent, so balancing cannot starve a repair |
| When a copy may go | The study counts zones at each release. Or release only when every copy's assigned holder has the extent | The second, which is one line. Zones are judged when the move is assigned. The price is that no drain ends while one of its extents is short |
| Heartbeats | To any voter, with tables swapped. Or to the leader | The leader. Its table keeps time in ticks of leading, so its own pause is nobody's silence. Voters copy the table. Without that, a leader that changes every nine minutes would never find a holder dead |
| A store id in the map | The study has one | None. A holder's directory names its server, and an emptied or old disk just reports fewer extents |

## Where the study was wrong or silent

- **A majority of `copies` would halt the chain when `copies` is raised.** From 3 to 12, layers could not go until seven copies existed, which takes hours. The
  floor has a `quorum` that rises only with the copies that exist. At 0 it also says that the fork servers still have whole bases, so starting one holder cannot halt them.
- **A taker must not hold `drop_to` back while it fetches.** That is bounded by the pins' ten minutes, and one core fetches an extent in up to six at the
  measured 8 MB/s a core. A faster chain or a slower link would bring back [the copy that never ends](bugs/slow-copy-never-ends.md). The taker keeps its slices meanwhile.
- **An order to release can be late.** If the copy is needed again, the holder's last report still says that it has it, while the order may be on its way. So each holding records the version
  at which it entered the map, and only a report from that version on counts. A holder saves the version before it reports it.
- **A holder can answer and do nothing,** as when its disk hangs. It reports how long its work has stood still, and that counts like silence.
- **What the map omits must be entered,** and not only reported. A holder that returns would otherwise keep its stale extents for ever. The same rule finds the extents
  after a restore from a survivor whose map lags.
- **After such a restore, holders may have folded past the survivor's floor,** and no fork server could use their replies. `fold_to` rises to the highest fold
  that is in the new chain, and applying it must make that block final and end the window before it.
- **The width at 2 billion leaves is 16, and not 13.** Extents are whole (seven of nullifiers fill 18 GB), each tree keeps to its own holders, the next
  extent of each is reserved, and 4 GiB has room for the indexes of only 14.

## The simulator

`crates/control/tests/simulation` runs the real planner against servers that are a few numbers each, in steps of 3 s. Faults last from 3 s to 3 hours and overlap: stopped, hung
and slow servers, lost zones, destroyed machines, empty and old disks, damaged extents, shrinking disks, pins, new leaders with any table, and heartbeats, orders and entries that are up
to a minute late. An operator retires holders and changes `copies` and `width`.

At each step it checks the disks, and not the map. Each extent's usable copies, plus those that faults have just destroyed, must reach the quorum. While a leader and a quorum
work, layers must be within their budget. Then only a majority is healed, and everything must finish and the planner must fall silent.

CI runs 24 seeds of 3 to about 80 holders for six hours each, and 1,000 servers with 20 billion leaves for two hours. 600 seeds have passed.

It found two mistakes of ours:

- `drop_to` waited for a quorum only of the extents that had leaves at `drop_to`. Reads need those with leaves at `fold_to`, and one of them was left with a single copy.
- The warning about room added bytes up, so two huge holders passed for enough to keep three copies.

Thirteen planted bugs were all caught, but the random runs caught only seven. The others need a moment that they do not reach, or cost only time, so each has a scenario.

| Planted | Of 24 seeds | A scenario |
|---|---|---|
| A late plan applies at a later version | 24 | Yes |
| What the map omits is ignored | 24 | Yes |
| One server may hold the floor for ever | 23 | Yes |
| A copy goes once its successor is assigned | 22 | Yes |
| Layers go when one copy has folded them | 18 | No |
| The quorum follows the setting | 12 | Yes |
| A report from before the holding counts | 2 | Yes |
| The floor passes an extent that nobody holds | 0 | Yes |
| One voter's sync lets a block be folded | 0 | Yes |
| A release is taken back with no new version | 0 | Yes |
| A stalled holder counts as well | 0 | Yes |
| No limit on takers | 0 | Yes |
| A new leader plans at once | 0 | Yes |

The simulator has no Raft, no partitions between particular pairs and no real files. Restores are only in scenarios.
