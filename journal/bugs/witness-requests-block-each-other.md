# Large requests for witnesses filled the memory that their work needed

**Found by** an independent model tester.

**How it showed.** 24 readers each sent 250,000 keys to a server of 1 GiB. Nothing moved for 6 s, half of the calls failed, and nine connections were closed.

**Cause.** Uploads could fill the whole limit, and each one's work was more than the headroom. An evicted upload whose task had not run within 20 ms was then taken for stuck in its connection.

**Fix.** A large request for a witness gets in beside other uploads only while there is room for about its keys' work too, so the last one in can run. An evicted upload no longer costs its connection.

**Tried.** Claiming the work with the upload, and giving it back at once. The test then failed on a busy machine, probably since the waiting requests' bytes in their windows left no room for the first claim.

At first the guess was capped at three quarters of the limit. An independent model tester showed that idle forks then made a request wait 12 s for another client's slow upload of 3 MB (witness-waits-for-anothers-upload).
It is now three quarters of what they leave free. The test is `forks_that_take_half_of_the_memory_…` in `ledger/tests.rs`.

**Rejected.** A cap on all uploads together, which would let a few slow uploaders hold up every large write.

**Test.** `cli::greedy_clients::requests_for_witnesses_leave_room_for_making_them`.

**Cost.** Fewer such uploads arrive at once on a small server.

**Still so.** The block's own part of the work is unknown until the request is read. If it passes the headroom and a quarter of the free memory, the calls can still wait 6 s, and some be `overloaded` (reasoned).
