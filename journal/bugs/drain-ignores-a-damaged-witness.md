# An archive was drained with the only sound copy of a witness

**Found by** an independent model tester (`drain-ignores-a-damaged-witness`), in the fix of [flipped-archive-is-ready](flipped-archive-is-ready.md). Rank 1.

**How it showed.** Two witnesses had a flipped bit on a running archive. Its twin was drained and emptied, and both were `corrupt` for good.

**Cause.** A drain compared only the blocks that its twins' reading had found unsound. A removal compared the witnesses too.

**Fix.** Both compare the same stock.

**What is left.** A drain passes if no other archive answers at all. It promises that the chain goes on without the server, and an only archive must be able to restart.

**Test.** `readiness::an_archive_with_the_only_sound_copy_of_a_witness_is_not_drained`, which was first expected to fail.
