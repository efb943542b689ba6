# Faults that outlast the timers, and faults of holders

**The problem.** A review found that the random faults left out the mechanisms with most of the bugs: 26 bug files for full and hung disks, and 50 for parts. A fault lasted at most 2.2 s, and the rules fired at 4 s and later.

## Choices

| Question | Chosen | The other way, and why not |
|---|---|---|
| How a real process gets a full or hung disk | A hidden option of `serve` runs it on the tests' simulated disk, and a file names the fault. So it can still be killed, and start on that disk | A small file system or FUSE needs privileges. A preloaded library misses raw system calls. The simulator for every server would drop all real syncs and keep each file in memory, so only a victim is restarted onto it |
| A slow server | SIGSTOP and SIGCONT in turn | A lower priority does nothing on an idle machine |
| How long | One round in four lasts 6 to 12 s more, and may then get a third fault. Leases and pins of a spread base last 4 s, and `dead_after_ms` 6 s | With only long rounds, a minute has five faults |
| The tests of 15 s | Keep the 25 brief kinds and short rounds | With the new kinds each would have had one or two faults |
| What excuses an error | Not a move, a change of a setting, a refill, or one dead holder of three. A full disk excuses `storage`, and only on a fork server. A hung one excuses neither that nor `corrupt` | The old rule, by which any fault excuses `unavailable` everywhere, would hide a holder that releases too early |
| New machines | Six further ids, which are used again once they have left the map | Each pair of servers has a proxy, whose address is in a config before the start |

## Tests of the strided base, and what replaces them

| In `tests/faults` | Now |
|---|---|
| `growth`: `cluster grow` twice, with the command and a server killed three times each | Three holders start, twice, with the leader and a server killed three times each. The voters must have no leaves, and all six holders some. The checker now also judges the errors |
| `power_cuts::and_every_follower_that_holds_no_part` | `and_every_server_with_only_one_role`, with short leases so that the cuts meet folds |
| `random_faults::servers_that_the_holders_pass_over_…` | `servers_that_the_floor_passes_…`. The deadline for pins is now the timer that does it |
| `random_faults::{a_spread_base_with_a_tiny_window, followers_that_hold_no_part}`, `bad_disks::with_a_spread_base` | The same, on servers that only hold |
| `joining`, `set_apart`, and the other tests with two parts | The same, on servers with both roles |

The script of the zone that came back and could not read the tip is now `lost_holders::a_zone_that_returns_with_an_old_fork_…`.

## What it found

- [A fetch that began again and again](bugs/fetch-begins-below-the-floor.md). The planner's simulator had not shown it.
- [A holder that could not start](bugs/holder-exits-without-its-own-file.md).

## Planted bugs

Five were tried, in one build in which a variable switched each on.

| Planted | Caught as |
|---|---|
| A wrong slice is folded unchecked | 2,452 wrong answers in a run of 15 s |
| A release before the successor is proved, with one copy | Needless errors, and two extents that stay unreadable |
| Layers go without a quorum, with one copy | Every extent stays unreadable after hung disks |
| The floor ignores pins | 27 forks that ended early |
| A reader uses the reply of a holder that is behind | **Missed** in four runs, with old, full and hung disks. Our guess is that the map takes such a holder off the routes before a reader has dropped the layers. [A later fault](chaos.md#three-things-that-it-could-not-see) catches it |
