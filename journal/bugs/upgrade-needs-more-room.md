# `upgrade` could need more than 1.4 times the data

**Found by** an independent model tester of the tools.

**How it showed.** A state of mostly padded nullifiers filled a disk with 1.4 times its size free, and passed with 1.5. The data was untouched.

**Cause.** The figure was measured on the usual mix. A tile of an indexed set grows from 5,560 to 8,192 bytes, which is 1.47 times, and padding has no key index
whose absence from the drafts evens that out.

**Not fixed.** The drafts are the data in the released format 2, and must all be checked before any old file goes. So the layout sets the need, at up to 1.5 times.

**Test.** `forkwood/tests/upgrade.rs`: `a_full_disk_leaves_the_old_format_until_there_is_room` shows that too little room does no harm.
