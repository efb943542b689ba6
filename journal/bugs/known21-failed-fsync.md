# A failed sync was forgotten at a restart

**Found by** an independent model tester of the replication, who reproduced a known issue on ext4 over thin-provisioned loop devices.

**How it showed.** The pool under three voters was full for a moment. Each log's fsync failed, and each voter exited, as promised. They were started again without a reboot,
and acknowledged 20 more blocks. After a power cut all three logs were damaged, and the newest acknowledged blocks were in no store.

**Cause.** Linux marks the pages of a failed write-back clean, and reports the error once. The next process reads them from the cache, and its own fsync succeeds without
saving them. A journal's start did just that, and then moved the header's synced length past the hole.

**Fix.** One rule: a start writes again whatever it keeps that no successful sync is known to have covered.

| Files | What the audit found |
|---|---|
| The log and `chain` | The bug. A start now writes the records past the header's synced length again, also those before the place at which it resumes reading |
| The base's manifests | The same bug. A manifest is overwritten in place, and a start only synced it. It then deleted layers that the manifest on the disk still needed. A start now writes it again |
| The base's records and ages | Sound. The manifest vouches for them only after their sync, and a repeated fold writes every page, equal or not |
| Layers | Sound. The chain names a layer only after its sync, and a start deletes the others |
| Both indexes, markers, a copy's progress | Sound. Each is a new file, which gets its name, or is listed, only after its sync |
| A copy's parts and chain | Sound. What `progress` does not cover is fetched and written again |
| An archive | A start could take blocks past the manifest from the tapes: see [the archive's account](archive-serves-the-lost-chain.md#blocks-past-the-manifest) |
| Repairs | Left as they are. If a repair's sync fails, the old damage comes back when the page leaves the cache, fails its checksum, and is repaired again |

**Tests.** `records_whose_sync_failed_are_saved_by_the_next_start` in `crates/disk/tests/journal.rs`, and
`whichever_sync_failed_a_restart_trusts_nothing_that_it_was_to_save` in `crates/store/tests/faults/failed_syncs.rs`, which fails each sync of a commit, its archiving and its fold
in turn. With only the journals fixed, the second still failed: "the base's part-1 is older than its top".

**Cost.** A start writes one sector for each part, and the last sync's worth of each journal. No format changed.

**Wrong guess.** The simulated disk seemed to need a new kind of fault. It had the right one all along: a failed sync forgot the writes and left them readable. But every test
followed that with a power cut, and none with a restart on the same disk.
