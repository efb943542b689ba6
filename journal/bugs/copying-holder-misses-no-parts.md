# An emptied holder reported no missing part while it had none at all

**Found by** an independent model tester of the core.

**How it showed.** For as long as a holder copied the state, `missing_parts` was empty everywhere, which is the operator's sign that another zone may go down.

**Cause.** Only an open store filled the field.

**Fix.** Without a store, a server reports all the parts that its settings give it.

**Test.** `spread.rs`: `a_holder_without_a_state_says_that_its_parts_are_missing`.

**Cost.** None.
