# A voter's history from 0.2.0 or 0.3.0 was not missed after the upgrade

**Found by** an independent model tester.

**How it showed.** The only archive had become a voter under the old release. From 0.2.0, with that voter down over the upgrade, block 5 was `block_pruned`, and `admin remove` shed the only history. From 0.3.0, with its disk late, block 5 was `block_pruned`.

**Cause.** The log of 0.2.0 has no word of archives, and only followers were suspected. That of 0.3.0 names the archive but no blocks, which removals took for "any block" and reads for "none".

**Rule.** Reads go by [the same account](missing-span-says-pruned.md) as removals. And if the voters were changed by a release before 0.4.0, each may have a history until it has said otherwise. One that starts with no store cannot say so, and is listed as an archive that runs without its volume.

| Not chosen | Why |
|---|---|
| Doubt every voter that has not spoken under this release | Every cluster that is upgraded beside a dead voter would lose its backups, until `--drop-history` |
| A line in the changelog | It would leave a wrong answer as the default |

**Two siblings.** A change of voters under 0.4.0 or 0.5.0, while that voter stayed down, hid the old one. But at such a change those releases guess the earlier sets, and store every lowest part of the present one: {1}, {1, 2} and {1, 2, 4}. The members of a set with all those parts are now doubted too. Only a cluster that once shrank to its first voter has them by chance, and then just its dead voters are doubted.

And a voter that was killed between its copy of the state and its first word took that copy for its own store, and denied its history. Its superblock now says so before the copy.

**A third.** A voter that copied the state onto an empty mount point under an old release, and was upgraded like that, denied its history too. Nothing tells its store from any other. But each archive of those releases was a follower first, and the chain file keeps every stamp. So a voter that has yet to speak, and that any stamp lists as a follower, counts as an archive without its volume. The cost falls on a plain follower that 0.3.0 or earlier made a voter: it needs `forkwood adopt --no-history` once. To doubt all voters of that time would have asked that of every cluster that ever replaced one.

**What stands.** A founder is not doubted that a `restore` of 0.2.0 gave a history, though every founder then has the same.

**Tests.** `old_data::archives::a_voter_that_was_an_archive_is_missed_while_it_is_down_or_its_disk_is_late`, `so_is_one_that_stayed_down_while_a_later_release_changed_the_voters` and `and_one_that_such_a_release_has_filled_on_an_empty_mount_point`, on data that the releases wrote.
