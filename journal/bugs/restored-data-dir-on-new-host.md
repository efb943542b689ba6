# The first voter's data, restored on a new host, still led a chain of its own

**Found by** an independent model tester that attacked the fix of [lone-voters-old-disk](lone-voters-old-disk.md).

**How it showed.** One voter was grown to three, and its host was lost. A new host got a snapshot of the data directory from before, and no voters file, as the manual advised. It acknowledged a second block 2.

**Cause.** The first fix wrote no file until the voters changed, and read a missing one as "they never have".

**Fix.** Every voter writes the file before it first counts as caught up, and then `raft/recorded` in its data directory. With that mark and no file it counts as having lost its log. Among sound peers that heals by itself.

**Test.** `replica::former_voters::an_old_data_directory_on_a_new_machine_without_its_voters_file_waits`. It fails without the fix.

**Cost.** A lone voter that moves without its file needs `skip-catch-up`, as do voters that all move without theirs. A snapshot from before a voter first ran this version has no mark, and stays open to the bug on a new host.
