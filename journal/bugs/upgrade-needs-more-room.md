# `upgrade` could need more than 1.4 times the data

**Found by** an independent model tester of the tools.

**How it showed.** A state of mostly padded nullifiers filled a disk with 1.4 times its size free, and passed with 1.5. The data was untouched.

**Cause.** The figure was measured on the usual mix. A tile of an indexed set grows from 5,560 to 8,192 bytes, which is 1.47 times, and padding has no key index
whose absence from the drafts evens that out.

**Fix.** All must be checked before any old file goes, but not all at once. The first third of a set's stripes are copied into the draft in the old format, converted from that copy and verified, while the other
stripes count as a part that is elsewhere. The others then take their room, and are verified in the same way. Once the old files are gone, the copy is converted again. The drafts take at most 1.36 times the old files.

**Test.** In `forkwood/tests/cli/upgrade.rs`, on the new fixture `0.1.0/padded.tar.xz`: `a_padded_set_grows_…`, which measured 1.43 without the fix, `a_wrong_leaf_stops_the_upgrade_…` and `power_may_fail_at_each_call_…`.

**Cost.** A third of each set is converted twice, and the layers are verified twice. The upgrade still proves every leaf against the roots, but of a set with two stripes or more it no longer checks the list's order. `verify` does.

**Rejected.** Truncating the old files as they are converted. It changes a hard-linked copy too, and until the top is replaced 0.1.0 may fold into them, so that they no longer match the draft.
