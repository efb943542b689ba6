# A voter that restarted on a full btrfs exited

**Found by** an independent model tester.

**How it showed.** `chain: No space left on device`, and exit 1. The server stayed down when there was room again.

**Cause.** Opening a journal always set its length and wrote its header, which needs room where writes are copied. And a start ended at any error but damage.

**Fix.** A journal that has no torn or doubtful tail is only synced, so such a server serves its blocks. A start may still have to write, as after a crash. One that fails while its disk has refused something for want of room is now repeated, in every role, and `/live` passes meanwhile.

**Not chosen.** To serve only what the header calls synced. The header may lag behind records that have been acted on. To serve the doubtful ones unsynced would let the log be purged for them.

**Tests.** `journal::a_synced_journal_opens_on_a_disk_that_has_no_room_even_to_overwrite` and `cli::directories::full_disks`. Both fail without the fix.

**Cost.** None. A sync that fails for want of room still ends the process, as any failed sync must.
