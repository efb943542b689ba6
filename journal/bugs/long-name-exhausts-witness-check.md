# A long tree name made `witness check` take over 1 GiB

**Found by** an independent model tester.

**How it showed.** With a name of 100 MiB of control characters, the command took 1,536 MiB.

**Cause.** It took the trees from the witness, and printed their names in a padded table.

**Fix.** That of [witness-check-passes-a-double-spend](witness-check-passes-a-double-spend.md), whose test covers it: the trees are the user's, and a witness of others is refused. The tester's script now passes.

**Cost.** None beyond that fix's.
