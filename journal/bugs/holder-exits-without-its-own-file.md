# A holder whose own file was damaged exited at every start

**Found by** `forkwood chaos --trials`, at seed 26.

**Cause.** `extents/holder` has the trees and the size of the extents, and nothing opens without it. The scrub mends it only in a running holder. A server with both roles opens it in the same way.

**Fix.** The holder starts as a new one does, and gets those facts from the leader. It keeps its extents, which may be the last copy, and compares them with the chain as after any start.

**Test.** `holders_keep_the_only_copy_when_their_own_files_are_damaged_or_missing` in `faults/bad_disks.rs`.
