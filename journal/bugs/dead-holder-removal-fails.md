# Removing a long-dead holder could fail, though it had worked

**Found by** an independent model tester.

**How it showed.** `admin remove` said "is not a holder" in 6 of 32 removals.

**Cause.** The planner erased the dead holder between the command's two steps.

**Fix.** [The map remembers removed holders](removed-holders-take-extents-back.md), and to remove one again succeeds.

**Test.** `cli::operating_holders::a_removal_is_remembered_…`.

**Cost.** None of its own.
