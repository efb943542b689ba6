# A commit on a server whose disk hung was never answered

**Found by** an independent model tester of hangs.

**How it showed.** With every write of one voter of three hung, a commit of a fork or a proposal there had no answer in 45 s, and the server said `ready`.

**Cause.** The proof waited without a deadline for its layer to be staged, before the commit's own 10 s began. Nothing counted a job that never ends as a fault.

**Fix.** Staging waits 1 s for its write, and none begins while that write lasts. The write keeps its place among the 64 until it ends, so cancelled ones cannot fill the blocking threads.
Staged files are removed on a thread of their own, since any thread may drop one. The 10 s now cover the look-up of an earlier verdict too. Readiness follows the rule in [hung-leader-outgrows-memory](hung-leader-outgrows-memory.md).

**Test.** `replica`: `hangs::a_server_whose_disk_hangs_gets_its_commit_through_and_says_that_it_is_not_ready` and `no_more_layers_are_staged_behind_one_that_hangs`.

**Cost.** A layer that takes over 1 s to write is written again when its block is applied.

A proof whose *reads* of cold pages hang has [its own account](proof-waits-for-hung-reads.md).
