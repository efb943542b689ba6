# A backup from a new server had no witnesses

**Found by** an independent model tester.

**How it showed.** A backup from a voter with a new disk was "verified", and its restore gave none of 20 witnesses.

**Cause.** That voter's copy had brought no orders, and the backup asked nobody else.

**Fix.** Copies bring orders, and a backup takes the rest from any server. It fails if one that may have them does not give them, and names the blocks of which nobody has one. See [the inventory](../inventories.md).

**Cost.** A backup that lacks a witness of the window needs an answer from every fork server, or `--allow-missing-witnesses`.

**Test.** `cli::inventories::a_backup_takes_the_witnesses_that_its_donor_lacks_from_the_others`.
