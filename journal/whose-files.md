# Whose files a store may touch

## The problem

Release 0.3.0 could destroy another store's files in three ways: by [a call that was under way at a mount](bugs/call-under-way-reaches-the-volume.md), and by
[taking a volume for its own](bugs/server-replaces-anothers-volume.md) at the first start after an upgrade or in a copied directory.

## Calls relative to open directories

A store opens its directory, `base/`, `layers/`, `archive/` and `raft/` when it takes the lock. `Disk` still takes paths. It splits each at the deepest of those, and calls `openat`, `renameat` and the like.

| Option | Result |
|---|---|
| `cap-std` | Not tried. It is a sandbox, which refuses a link that leads out of the directory. The upgrade's view is made of such links, and so are operators' volumes |
| **The calls of `rustix`, on which `cap-std` is built** | Chosen. It was a dependency already. Only the removal of a tree had to be written |
| Directory handles in place of paths throughout the store | The types would enforce the rule, but nearly every module would change |
| One table of open directories for the process | Every `Disk` would follow unasked. But a store that is opened again after a mount would then redirect the old one's calls |

The check that a path still leads to the open directory stays, before each opening and each change of a name. It stops the server, and it makes looks by path such as `Path::exists` harmless: if one has seen
another volume, the change that rests on it is refused. Reads and writes of open files, and so reads of leaves and a fold's writes, are untouched.

Creating, renaming, opening and removing one file is what a layer costs in names. These are medians of 3,000, in five alternating runs on a busy machine:

| Disk | µs |
|---|---|
| A server's, 0.3.0 | 44, 51, 54, 46, 52 |
| A server's or an embedded store's, now | 41, 39, 44, 40, 48 |
| An embedded store's, 0.3.0, which had no check | 30, 37, 37, 29, 32 |

**Wrong guesses.** The gap seemed to be one call wide. Reading showed three wider ones. A store that was opened without a claim, as by `run --data` or `upgrade`, had no check at all. A disk lost its
check when the claim was dropped, so a late removal went by path. And a `base/` that appeared after the start was accepted with whatever it held. Now it must be empty.

## Volumes without ties

| Option | Result |
|---|---|
| Heal as before | It replaces a stranger's volume |
| Move everything aside, and copy the state | It needs room for two states, and still breaks the other store |
| Refuse if the usual opening fails | That opening already writes the manifests, and an archive opens its store earlier still |
| **Open it read-only first, and refuse if that fails** | Chosen. It is part of taking the lock, so no opening for writing can come before it |

Opening proves too little in three cases, which are refused too: the volume has a stranger's tie, the chain needs none of the layers in it, or a holder's base both lacks parts of its config and has others.
Layers of blocks that the chain has not reached are moved to `layers/set-aside/`, since a crash leaves such layers too.

**Cost.** A server of 0.1.0 or 0.2.0 that is damaged at its upgrade, or has hollow layers, heals only after one command of the operator's, which its refusal prints. That command makes a tie, so it needs no new state.

**What stands.** A directory that has ties refuses its own volume if that has none. To open the volume read-only first would mend that, but would also pass a stranger's base with the same roots, and then overwrite it.
A refusal costs one command, so it stays. `a_server_takes_its_own_volume_that_has_no_ties` is expected to fail.

**What cannot be told.** Between two stores that both have no ties, a base with the very same roots passes, such as two at block 0 of one genesis. Data of 0.1.0 can only be checked by converting it, so
the drafts are written beside it, and are removed again if it does not fit.

## Tests that changed

| Test | Change |
|---|---|
| `a_removal_that_is_under_way_…` | It passes, has moved to `crates/disk/tests/anchor.rs`, and also covers inner volumes and trees |
| `…_at_its_first_start_after_the_upgrade` | It passes |
| `a_server_that_started_on_an_empty_mount_point_…` | It no longer waits for the server to rest before the mount |
| `an_open_store_changes_nothing_on_a_volume_…` | It opens the store without a claim |
| `a_server_does_not_start_before_its_layers_are_mounted` | It takes the step that the new message gives |
| In `old_data`, the hollow follower and the two holders that cannot be upgraded | They take the operator's step first, and assert what they did before |
