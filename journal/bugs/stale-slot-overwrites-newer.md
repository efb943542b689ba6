# A stale first slot counted before the newer one

**Found by** an independent model tester (`stale-slot-overwrites-newer`).

**How it showed.** With an older `superblock-0` in place, an archive passed `verify` without its first witnesses, or began another history under an empty mount point. The stale slot was then copied over the sound one.

**Cause.** The first sound slot counted. That is right after any crash, and wrong for a file that is put back.

**Fix.** Slots are numbered, and the higher counts. `verify` fails for a first slot that is behind the second, which no crash leaves. See [the rule](../only-an-operator-ends-a-history.md).

**What cannot be told.** Which of two unnumbered slots is the newer, in a directory that only f2ffe7c2 has written. The first counts, as it did.

**Test.** `directories::superblocks::a_stale_slot_never_counts`, and `old_data::superblocks::its_slots_say_the_same_once_they_are_numbered`.
