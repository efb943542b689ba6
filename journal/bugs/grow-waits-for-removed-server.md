# `grow` waited for ever for a server that was removed meanwhile

**Found by** a model reading the command.

**How it showed.** A dead follower was removed while `grow` waited for the new holder. The holder became ready, and the command never ended.

**Cause.** It read the members once, and then waited for each of them.

**Fix.** A server that is in no list of the members for 5 s has left. An older one is passed over. A new holder fails the command, which says what to do. `growing.toml` records which new holders have joined, so that a later run can tell a removed one from one that has yet to start. One that is in no list is asked itself whether it has joined, in case that and its removal both came while no `grow` ran. If it has also been stopped, it is just like one that has yet to start: `grow` names its host, and ends once it is started. That wait is no bug: a removed follower joins again by being started, so the step that `grow` asks for is the one that its failure would name.

**Tests.** `a_growth_fails_if_a_new_holder_joined_and_was_removed_while_none_ran`, `a_growth_ends_though_an_older_server_is_removed_meanwhile` and `a_growth_fails_if_a_new_holder_is_removed_meanwhile` in the command line's `growing.rs`, and `a_growth_asks_for_a_new_holder_that_was_removed_and_stopped_and_ends_once_it_is_started`. The first one used to run `grow` again as it restarted the holder, which then had 5 s to join. It now waits until every server has the same list, before each run.

**Cost.** None.
