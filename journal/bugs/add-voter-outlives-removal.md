# Removing a newcomer left its `add-voter` hanging, and the next leader added it

**Found by** an independent model tester of the tools.

**How it showed.** `admin remove 4` succeeded while `add-voter 4` waited for the copy. That command never ended, and after a hand-over it began again and made 4 a voter.

**Cause.** The wait for the newcomer did not notice that it was no member any more, and so the attempt never got a verdict.

**Fix.** The wait ends with a logged refusal once the newcomer is out. A change of leader in the moment between the removal and that refusal still lets the command begin again.

**Test.** `replica::membership::removing_a_newcomer_ends_the_command_that_adds_it`.

**Cost.** None.
