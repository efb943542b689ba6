# Going on without lost voters

## Problem

An old disk looks like a good one, so a starting voter [waits](catching-up.md) for enough peers. After a power cut with one of three voters dead, the other two
waited for good. The operator needed a machine at the dead one's address, or `admin skip-catch-up`, which could lose blocks.

That override dropped entries that might be committed, which Raft takes to be impossible. So it needed eras, a leap of the block numbers, a cut of every log, a
comparison on every message between peers, and a second sync before every acknowledgement. Bug after bug came of it, and
[one](bugs/two-overrides-share-numbers.md) still stood.

## Options

| Design | Verdict |
|---|---|
| Keep the override, and take eras from the clock | Not built. It mends one bug, and the usual case still needs a command that can lose blocks |
| Count the named voters as empty | The model loses a block with five voters. The named leader counts a copy that a restarted voter has forgotten, and a late append reaches a third |
| Fence only the voters that wait | The model loses the same block. The third voter never restarted |
| Fence all, and use the answers from before | The append arrives between a voter's answer and its fence |
| Fence all, and take each one's reply to the fence as its answer | Our first design. See below |
| **Fence all, and only then hear the same runs again** | Kept. The rule is in [docs/reference/internals.md](../docs/reference/internals.md#going-on-without-lost-voters) |
| Remember the command, so that the next restart does not wait | Not built. The named voter may have come back and led since. The model fails once a command may outlive a run |

## What we got wrong

We argued that a voter's reply to the fence is a later answer, since no older leader can add to its log after that. The model refuted it in 11 steps, after 90,000
states. B has forgotten a copy. C syncs the fence and replies, loses its disk, and surveys the named leader and two voters that the fence has yet to reach. So C
takes the old leader's vote, and completes its majority. In a second round C is another run, and the command is refused.

The fence alone does not stop a named *candidate*, whose term may be above any that was heard, and who may count a forgotten vote. So each voter changes its ticket
with the fence. The model loses a block without that.

We also claimed that a command which is not refused always lets the rest elect one of them. The model found an exception while a voter is added: the newcomer has
the longest log, may not campaign, and its vote is needed. No voter waits in that state, and Raft alone elects no one there either, until the named voter returns.
Since 0.5.0 [the newcomer votes](bugs/newcomer-blocks-the-election.md).

## How it is built

One voter takes the command and drives it, so the others need only two messages, and keep nothing but a vote. The fence is a vote for server 0, which no server is.
A running Raft takes it as a vote request, so a voter that never restarted does not have to, and stays caught up.

The command carries the runs that the client saw in `status`, before it asked for confirmation. That is the first of a survey's two rounds, and it also makes a
late copy of the command harmless, with nothing to remember. A command that would lower no floor does nothing, so a repeat deposes no leader.

## What cannot be checked

With three voters, one that is named and one with an old disk are a lost majority. The voters file had kept the newest era outside the data directory. It now keeps
a committed entry that the log has synced, written after each election and every 10 s. So a data directory that was put back is known to be old, and the command is refused.
A whole machine that was put back is not, and the servers then see exactly what they see after a power cut. The command says so before it asks. The override
made the numbers leap in that case, and `admin lost` does not: a number can be given twice, and the named voter exits as diverged when it returns.

Since 0.5.0 [it does](leaping-numbers.md).

## What is left of eras

A log of 0.3.0 may hold an override's entry that its server has yet to apply. The leap follows from the terms of that entry and of the one before, so two lines
of `position.rs` keep it, with no state. Eras also stopped a server that had dropped blocks. The comparison of chains does that now. It could not compare a restarted
server that was ahead of the voters, so it also takes an earlier entry of a later leader as a difference.

## The second sync

It served only the override, which had to know that an entry was committed. An election needs only the entry. So each commit, rewind and finalization
is spared one round trip to a majority and one sync there.

Since 0.5.0 [it is back](chosen-entries.md).

## Tests that were replaced

`replica::overrides` went with the override. Unless another module is named, the new tests are in `replica::lost`.

| Was | Is |
|---|---|
| `a_running_…` and `a_restarted_leaders_doubtful_entries_do_not_take_a_lost_blocks_number` | `…_do_not_take_another_blocks_number`. The same faults. The command is refused, and the block is kept |
| `a_block_that_a_majority_has_logged_and_none_has_applied_is_kept` | The same name |
| `a_block_that_one_voter_knew_to_be_committed_before_it_was_killed_is_kept` | `a_block_whose_only_remaining_holder_was_killed_before_it_applied_it_is_kept` |
| `a_block_whose_only_remaining_holder_lost_power…` | The same name, now without the second sync |
| `a_block_from_a_server_with_another_chain_is_not_logged` | Moved to `catch_up`, unchanged |
| `a_late_copy_of_an_override_ends_no_later_wait` | `the_command_is_not_remembered_and_a_late_copy_ends_no_later_wait` |
| `an_override_knows_of_the_one_before_by_the_store`, `…_by_the_voters_file` | `a_lone_voter_that_has_lost_its_log_gives_no_number_at_all`, and `cli::lost_voters::a_second_command_beside_a_restored_data_directory_gives_no_number_twice` |
| `a_repeated_override_does_not_begin_the_recovery_again` | `a_repeated_command_does_not_begin_the_recovery_again` |
| `an_override_is_asked_for_again_if_the_longest_log_is_lost_after_it` | `the_voters_wait_again_if_the_longest_log_is_lost_after_the_command`, and `voters_stop_waiting_for_an_uncommitted_entry_whose_only_holder_is_named` |
| `a_voter_that_waits_for_the_state_of_a_full_one_takes_an_override_once_it_is_lost` | `…_surveys_again_once_that_is_silent` |
| `catch_up::an_operator_can_end_the_wait_for_a_voter_that_is_gone` | `a_running_leader_is_fenced_too_and_the_numbers_go_on`. A needless repeat now succeeds, and does nothing |
| `catch_up::after_a_majority_of_disks_is_lost_only_an_operator_can_go_on` | `catch_up::…_the_voters_wait_and_name_restore` |
| `catch_up::servers_with_blocks_that_an_override_dropped_never_contradict_the_cluster` | Its faults are refused, as in the first row. `servers_with_blocks_that_a_majority_has_lost_stop_when_they_hear_of_it` has its second half |
| `cli::directories::a_voter_does_not_write_over_another_clusters_voters_file` | The same name. The file's own voter is stopped, since it now rewrites the file after its election, which the test took for the stranger's write |
| `cli::hosts::a_voter_that_cannot_be_sure_waits_for_the_override` | `cli::lost_voters::after_a_power_cut_with_one_voter_dead…` |

Four scripts of testers use the override, and so give no verdict now.

| Script | Its promise is held by |
|---|---|
| `two-overrides-share-numbers` | `cli::lost_voters::a_second_command_beside_…`, and for a lost majority `cli::survivors::no_number_and_no_cursor_is_shared_with_the_old_majority_or_with_another_restore`. A wrong `admin lost` beside a whole machine that was put back [cannot be checked](#what-cannot-be-checked) |
| `override-reuses-number` | The two tests of a leader's doubtful entries |
| `override-poisons-chain` | `catch_up::a_block_from_a_server_with_another_chain_is_not_logged` and `servers_with_blocks_that_a_majority_has_lost_stop_when_they_hear_of_it` |
| `archive-after-override` | `after_a_restore_…` and `after_a_leap_…` in `store::faults::outlived_stores` |

## Further rules of release 0.6.0

A voter that catches up takes over the newest note that its survey heard
of. Entries that a release before 0.5.0 logged all count as chosen.

A server whose entries the others have lost confirms no tip. The read index names its entry, the
leader looks for a voter's last entries before a start or a leap, and a follower takes only entries
that follow its own last one.
