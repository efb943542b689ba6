# A surviving voter made a followed backup useless

**Seen** by an independent model tester. A spread cluster had lost its holders, and a voter and a followed backup were left. A restore from both failed with "there is no block 36". The backup alone worked, and lacked the voter's last blocks.

**Cause.** The restore started from the furthest state. That was the voter's, which has no leaves, and the backup's leaves are of a block long before the voter's window.

**Fix.** Beside a fork server without leaves, a restore starts from a followed backup if a voter's log leads on from its end. A restored server that has not run is still preferred, since it has every layer. The test is in `cli::followed_backup`.
