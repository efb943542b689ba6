# One lost write of a key index aborted the server

**Found by** an independent model tester of spread bases and archives, under random disk faults and then with one write dropped at the system call.

**How it showed.** The pruning thread panicked in `keys/segment.rs` with an index out of bounds, and the server aborted. A restart cured it.

**Cause.** A new segment is written with one call, mapped, and touched page by page. Opening a segment checked the file's length, and writing one did not.

**Fix.** The one function that maps a segment checks its length, and gives `corrupt`. The fold then fails like any that meets a damaged index.

**Test.** `whichever_write_of_a_fold_does_nothing_the_store_gives_errors_and_no_wrong_answer` in `crates/store/tests/faults/failing_disk.rs`. The simulated disk could lose a
write only below the page cache, so it gained `skip_write_after`. The test skips each write of a commit and its fold in turn, and found no other panic.

**Cost.** None.
