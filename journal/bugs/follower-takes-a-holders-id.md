# A follower with a holder's id pushed the holder out

**Found by** an independent model tester.

**How it showed.** Two operators issued one id from their own copies of the directory. The holder's heartbeats were refused from then on.

**Cause.** A follower looked for its id among the fork servers only.

**Fix.** It also stops if the map has a holder with its id at another address, whether or not that answers. `add-voter` already compared the holders' addresses.

**Test.** `cli::server_ids::a_follower_takes_no_holders_id`.

**Cost.** None.
