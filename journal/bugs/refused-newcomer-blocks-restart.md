# A refused `replace-voter` left a hidden member, for which a restart waited

**Found by** an independent model tester of the core.

**How it showed.** Of two replacements of one voter, one was refused, and its server was stopped. All voters restarted within a minute, and waited for that server.

**Cause.** The newcomer is a learner before the verdict, and was [dropped](abandoned-add-voter-blocks-restart.md) only after a minute under one leader.

**Fix.** The leader drops it before it answers with the refusal, unless another command is adding it.

**Test.** `replica::membership::a_newcomer_that_is_refused_holds_up_no_restart`. `a_refusal_does_not_drop_a_newcomer_…` guards the other command.

**Cost.** A refusal takes two more entries. A command that is interrupted, or whose leader dies just after the refusal, still leaves its newcomer for the minute.
