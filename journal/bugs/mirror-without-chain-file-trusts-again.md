# A mirror that lost one file silently took a new state on trust

**Found by** an independent model tester, on c0a5318a. Rank 1.

**How it showed.** A mirror had proved 10 blocks and was stopped. `data/chain` went missing, and the cluster, which had no archive, purged its log. The mirror logged "copied the state", and served block 750. With the file kept, or emptied, it exited as documented.

**Cause.** Two tests decided whether a copy needs a proof: `may_replace`, and `shut != Sound`. Without `chain` there was no store to be shut, so the second said "on trust", though the base, the layers and the chain's index were all there.

**Rule.** One test decides. A mirror copies on trust only if its directory had no store, and nothing left of one, when the process started, and only until it is first ready. Otherwise a missing `chain` ends it with the message of any other damage that it cannot prove its way past. The flag `has_copied` went.

**Not chosen.** A marker file "was ready": directories of 0.4.0 and 0.5.0 lack it, and it is one more file that can be lost.

**What cannot be told.** A wholly empty directory is what the manual asks of an owner who wants to start again. So a data volume that is not mounted looks the same.

**Test.** `cli::mirror::a_mirror_that_has_lost_some_of_its_files_takes_no_state_on_trust`.
