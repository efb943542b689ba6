# A witness that one reader left unread locked another identity out

**Found by** an independent model tester.

**How it showed.** A reader left the last 8 kB of each block's witness unread. The prover who had asked first could do nothing from block 48 on.

**Cause.** A witness counted against its first asker for as long as any slice of it existed. The timer that ended slow calls missed one that had ended with its tail queued.

**Fix.** A `SharedPermit` charges the whole witness to each identity that holds any of it, and once to all readers and to the server. The first asker pays only for its own call and for the cache. An identity without room is `overloaded`. The account's usual rules now find whoever is stuck, so the timer is deleted.

**Rejected.** Charging each call in full at every level, which would count one witness 400 times. Sending copies of the pieces, which leaves the first asker paying while another's call lasts.

**Test.** `the_unread_end_of_anothers_witness_…` in the server's `waiting_witnesses.rs`, and the test in `admission/shared.rs`.

**Cost.** Two more locks of the ledger for each call. A witness that many have left unread is freed only once the last of them is evicted.
