# The start of a migration undid an acknowledged `admin set`

**Found by** an independent model tester.

**How it showed.** `admin set copies=4 width=1` succeeded just after an upgrade from 0.3.0. Seconds later the cluster had the old base's 3 and 2.

**Cause.** The entry by which the first holder joins also brings the old base's settings, whatever had been set.

**Fix.** The registry notes which of the two the operator has set, and the planner inherits only the other. A plan is void if a `set` overtakes it, so there is no race. The entry itself applies as before. Release 0.4.0 noted nothing, so any value but the default counts as set too. Fewer copies than the old base had must be confirmed.

**What else was considered.** Refusing the command until the settings are inherited. A leader with a whole base does not know that any are due until a share has reported, and all holders may leave again.

**Cost.** None.

**Test.** `cli::migration::what_is_set_before_the_first_holder_joins_is_not_inherited_over`.
