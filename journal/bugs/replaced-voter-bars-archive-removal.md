# A removed or silent server kept archives from being removed

**Found by** an independent model tester.

**How it showed.** After `replace-voter`, or beside a stopped follower, `admin remove` of an archive was refused for ever, though its twin had everything.

**Cause.** A round of gathering ended only once every peer had denied an order, and the peers included the config's removed members.

**Fix.** A removal compares inventories, and needs no round. A question to every peer goes to the log's members alone. See [the inventory](../inventories.md).

**Cost.** None.

**Test.** `cli::inventories::a_silent_server_keeps_no_archive_from_going_and_the_status_names_a_lost_witness`. It has a stopped server, and no replaced one.

The case of a silent server was first recorded as silent-server-blocks-archive-removal.
