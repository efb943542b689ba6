# A server refuses its own volume if that has lost its ties

**Found by** reading, as the price of [tying volumes to their directory](../whose-files.md).

**How it shows.** A volume from before an upgrade, or one without its `store-id-*` files, stops the server's start.

**Cause.** Nothing tells it from another store's volume.

**Decision.** It is a rule, and no bug. To accept such a volume would let a store write over another's with the same roots. The refusal prints the command by which an operator vouches for it.

**Test.** `cli::volumes::a_server_takes_its_own_volume_that_has_no_ties_only_on_its_operators_word`.

**Cost.** One command of an operator's.
