# An interrupted `add-voter` left a hidden member, for which a restart waited

**Found by** an independent model tester of the tools.

**How it showed.** `add-voter 4` was interrupted, and server 4 ran on. Much later all were stopped and 1, 2 and 3 started. They waited for 4, which `status` had never listed.

**Cause.** A newcomer is a learner before its command has a verdict, and a survey of all members waits for learners. Only a silent one was dropped. A refused change leaves one too.

**Fix.** The leader drops a learner that is in no goal, once no command has waited for it for a minute. That covers the silent ones. `status` still does not list learners.

**Test.** `replica::membership::a_running_newcomer_whose_addition_was_given_up_is_dropped_and_holds_up_no_restart`.

**Cost.** An addition that is repeated after more than a minute sends the log since then again. A restart of all within that minute still waits for the newcomer.
