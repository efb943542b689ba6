# Data that commit f2ffe7c2 had written did not open

**Found by** reading the difference of every stored type since that commit, once it counted as released.

**How it showed.** No data directory or backup of it opened: each slot of each superblock was called damaged. By reading, nor could a log be decoded in which an archive had said what it has.

**Cause.** [A later fix](snapshot-vouches-for-a-gap.md) added fields to the superblock and to the entry `HistoryHas`, in place. Postcard names nothing, so the old bytes ran short. Neither type had been in a release, and no fixture had them.

**Fix.** A slot of format 1 is read with the fields that it had, and is written again in format 2, which f2ffe7c2 refuses by name. The old entry keeps its place among the variants as `HistoryHad`, and the new one goes last.

**Test.** `fixtures/f2ffe7c2` has every layout, and each kind of backup. All tests of `old_data` that go through the releases take it, and `old_data::superblocks` has the rest.
