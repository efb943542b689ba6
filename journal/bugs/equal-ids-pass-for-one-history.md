# Two histories with equal entry ids passed for one

**Found by** an independent model tester, by reading.

**How it showed.** A lone voter was put back while its follower was down. It won the same term again, so its new entries had the ids of the lost ones. The follower returned, and gave a lost block as the tip until the comparison of chains stopped it, a second later.

**Cause.** The read index compared only ids.

**Fix.** Whoever asks for it sends the digest of its state, and is refused if the other has another at that count. Random terms would also have worked, but logs of 0.3.0 give a meaning to large steps.

**Cost.** About 30 bytes and one look-up for each round.

**What stands.** A server keeps 4,096 digests, and none from before its start. Past that only the ids are compared, until the chains are.

**Test.** `replica::gone_back::a_follower_gives_no_lost_tip_though_other_entries_have_the_same_ids`.
