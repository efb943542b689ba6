# Removed holders joined again and took extents back

**Found by** an independent model tester.

**How it showed.** Six removed holders were frozen for longer than `dead_after_ms`. When they woke they joined, and the others deleted extents in their favour. Destroying them, as the manual allows, lost two extents.

**Cause.** The planner erased a silent retired holder from the map, and any unknown id joins by its first heartbeat.

**Fix.** The planner now logs `Change::Dismiss`, which keeps the id in `Map::removed`. No rule hears a report of such an id, and the holder is told why. `admin remove ID --cancel` clears the record. The old `Change::Remove` applies as before, so a holder that 0.4.0 had already forgotten is not recorded: the changelog says to destroy or revoke those. Removing a removed holder now succeeds, which also ends a failure of `admin remove` when the planner erased a dead holder between the command's two steps.

**Not chosen.** Keeping such holders in `Map::holders` would keep a floor for ever in a cluster that has none left. Recording the id when the old `GiveUp` is applied would give different maps on servers that did and did not replay it after the upgrade.

**Cost.** A few bytes at the end of each stamp. A removed holder's id no longer serves again by itself, so the chaos tool reinstates the ids that it uses again. A holder that returns is not told to delete its files, and the planner's simulation no longer counts those, as copies or as a surplus.

**Tests.** `lasting_copies::a_removed_holder_that_returns_…` in the planner's simulation, and `cli::operating_holders::a_removal_is_remembered_…`.
