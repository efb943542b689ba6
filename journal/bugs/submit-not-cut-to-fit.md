# One large submit ended its fork on a server of 2 GiB

**Found by** an independent model tester of the Rust client, with no fault: 400 batch inserts of 64 gave "a request needs 185761024 bytes ... split it".

**Cause.** The client cut by the protocol's limits, which a server meets only from 8 GiB.

**Fix.** Several ops share a request only up to what the smallest server gives one, 16 MiB, by the formula that the server uses. An assertion ties that figure to the server's least memory.

**Test.** `small_server::a_submit_is_cut_to_fit`. These tests have a process of their own: a server counts its whole process's memory, and beside a hundred other clusters one of 4 GiB was now and then short of it.
`large_rebuild` had shown that its server is small by a submit that failed in this way. It shows that with a single op of the same size.

**Cost.** Witnesses are hashed in batches of about 2,000 items, not 8,192, and a `read` of more takes more round trips. Neither was measured. One op that is too large for its server still ends the fork.

**Considered.** Telling the limit in `Description`. That comes from one server, while servers may differ and a replay goes to another.
