# A voter that could not call the leader could be removed beside a full one

**Found by** an independent model tester of [the test for removals](remove-beside-nearly-full-voter.md).

**How it showed.** One voter was nearly full, and another could not call the leader, though it still took blocks. The second was removed, and every later commit was refused as `storage`.

**Cause.** A change that makes nothing worse is allowed, and the leaver counted as missing already.

**Fix and test.** The leaver's room now counts. [That file](remove-beside-nearly-full-voter.md) has both.

**Cost.** Such a voter can only be replaced.
