# A voter's history from 0.2.0 or 0.3.0 is not missed after the upgrade

**Found by** an independent model tester, on c0a5318a. **It stands, and has no test in the project.** This is the tester's note.

**Rank** 1, narrow. **Takes** an archive that became a voter under the old release, and one ordinary fault over the upgrade.

**Promises** OP34, AR2.

**What came** (2 of 2 each).
- From 0.2.0, with that voter down (and `admin lost`): block 5 is `block_pruned`, and `admin remove` sheds the only history without `--drop-history`. The backup failed, but only for witnesses.
- `--030`, with its disk late: block 5 is `block_pruned`. The backup and the removal are rightly refused.

In the controls it has started once under 0.5.0, which gives `unavailable` and two refusals.

**Cause** (read). `possible_archives` suspects only followers, and `Histories::untold` comes only with `Enlist`, which no voter sends.

**Rule.** Every member that has not spoken under 0.5.0 may have a history. That would burden each dead voter, so a line in the changelog may be the better cure. Those of 0.4.0 and 0.5.0 name only followers; that of 0.3.0 says to start an archive once.

**Sibling** (not tried). Voters that an old `restore` gave a history.
