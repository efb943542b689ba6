# Two removals at once got past the check for a live majority

**Found by** an independent model tester that checked histories against the promises.

**How it showed.** Of four voters one was dead. `admin remove 2` and `admin remove 3` at the same moment were both accepted. One hung, and took effect when the dead voter returned.

**Cause.** Both were checked against the goal from before either.

**Fix.** The leader holds a turn from its check to the verdict, and first applies all that it has logged, since a command whose sender has gone drops its turn with its entry in flight.
A newcomer catches up before the turn is taken, so a long copy holds up no other command. A command ends when the leadership does, and the next leader checks it afresh.

**Test.** `replica::membership::of_two_removals_at_once_the_one_that_leaves_no_live_majority_is_refused`. It hung before the fix.

**Cost.** Changes of members run one at a time.
