# Replacing all voters could lose the window's witnesses

**Found by** an independent model tester, from a lead.

**How it showed.** Three new voters had copied the state under 0.4.0, or from a donor with one damaged order. Three `replace-voter` commands succeeded, and blocks of the window then had no witness.

**Cause.** Only archives fetched the orders that they lacked before a client asked. A removal assumed that those who stay have the window's, and did not look at a voter at all.

**Fix.** Every member fetches its window's orders by itself. A removal is refused while the leaver shows one that nobody who stays does. A leader that stays and has them all asks nobody, so a dead voter is replaced as quickly as before.

**Test.** `cli::inventories::a_server_fetches_the_windows_witnesses_and_the_last_that_has_them_stays_until_then`, which fails on the program before the fix.
`a_backup_takes_the_witnesses_that_its_donor_lacks_…` now keeps its server from fetching them again.

**Cost.** A thread on each fork server, which lists `orders/` at most once a second and for at most 1% of its time.
