# One reader's calls used up the process's mappings

**Found by** an independent model tester.

**How it showed.** 70,000 valid `GetWitness` calls aborted a leader of 32 GiB, at Linux's limit of 65,530 mappings.

**Cause.** Each call mapped its block's file of writes, and then waited for memory.

**Fix.** A call takes a turn before it maps anything: one of its identity's 16, and one of the server's 4,096. It [unmaps while it waits](waiting-witnesses-keep-key-lists.md), and gives the server's turn back. The wait for a publication counts from the call's arrival, so calls for one that never comes do not each add a second to their identity's line.

**Rejected.** Only unmapping while waiting, since the memory admits 300,000 small witnesses at once. One mapping for each block, since an archive has more blocks than mappings.

**The same mistake.** A mirror's unread `Pull` of a block's writes kept a mapping too. The reply is now copied. That was read, and has no test.

**Test.** `calls_that_wait_for_memory_keep_no_file_mapped` in the server's `waiting_witnesses.rs`, which counts the process's mappings.

**Cost.** An identity's small witness can wait behind 16 large ones of its own.
