# A removal asks who has what

**The problem.** `admin remove` and `replace-voter` say that a server can go, and the operator then destroys it. Only the last holder of a part was protected. Two replacements
[left a part with one copy](bugs/replace-voter-sheds-copies.md), and one removal [lost most of the history](bugs/last-archive-removed.md).

**The choice.** The leader asks the leaver and all that stay what they have, in one round of at most 2 s, and decides by pure functions. Each kind of loss has an option of its own, `--drop-parts` or `--drop-history`.
A general `--yes` would soon be in every script.

| Option | Verdict |
|---|---|
| Extend the check of the holders' gossip | It needed two ages of reports, knew nothing of archives, and did nothing on a leader with a whole base or one that had just started. It is deleted |
| Check in the command line | Other clients would go unchecked, and two removals could each count on the other's server |
| Let any silent holder go, as first proposed | The manual said to stop a server before its removal, so the ordinary way would have gone unchecked |
| Demand the option for every silent holder | Each repair of a dead host would need it, and operators would give it from habit |
| **Let a silent server go while a majority of the copies has every part** | Chosen. The first dead holder goes freely. It may refuse a silent server that held nothing, while other holders are down too |

A silent archive was taken to have every block, until the log got [its ranges](inventories.md).

**Not done.** An archive's history is still inside its data directory, so to empty that by hand loses it. A backup now takes the history by default.

## Tests that changed

| Test | Change |
|---|---|
| `a_removed_voter_that_is_left_running_holds_back_no_fold`, the two growths whose new holder is removed, and the removals of `chaos` | They shed a copy on purpose, and now say so. `chaos` gives the spare the old voter's parts, which one with a lower id fetches only after the removal |
| `old_blocks_are_read_from_an_archive_its_copy_and_its_backup` | It gives `--drop-history` for its dead archives. The backup without `--server` must have the history, and that from the voter must not |
| `a_holder_that_gives_way_to_the_leaver_does_not_keep_the_part` | Moved to the replica, with the same five cases |
| The store's `a_holder_that_has_died_soon_stops_counting_as_one_that_stays` | Deleted with the check by gossip. `a_silent_holder_goes_unasked_only_while_a_majority_of_the_copies_is_left` demands that a holder stops counting at once |
