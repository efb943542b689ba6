# One failed read cost a backup all witnesses of its history

**Found by** an independent model tester.

**How it showed.** The backup was "verified", and its old blocks had no witnesses.

**Cause.** The copy of the orders opens the new history again, and wants those of the spans that open. A span that fails to is only noted.

**Fix.** That now fails the copy, in a backup and in a restore, and the command can be repeated.

**Test.** `failed_look_ups::a_copy_whose_span_does_not_open_is_not_said_to_have_its_witnesses`, in the store, which fails without the fix.

**Cost.** None.
