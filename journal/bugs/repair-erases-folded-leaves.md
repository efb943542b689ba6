# A holder's repair erased leaves that it had just folded

**Found by** an independent model tester.

**How it showed.** A holder's disk filled at the last step of a fold, and stayed full until the audit ran. Afterwards 15 committed notes read as zero under valid checksums. When that happened to every holder, the notes were lost.

**Cause.** The fold set the new crowns only if every part had finished. A part that had finished kept its old crown, against which its old leaves still proved. So the audit took the new records for faults, and the repair wrote the old ones. The repeated fold skipped that part.

**Fix.** A part and its crown change together: each part that has finished gets its crown, also when the fold fails. The audit skips a part whose fold is under way, the repair thread rests while a journal is pending, and a repair asserts that it writes no block older than the part's.

**What 0.4.0 has zeroed already.** The audit would find it, but takes two seconds a stripe, and reads give zeros meanwhile. Such a repair rewrote the stripe's nodes too, so its two topmost nodes no longer give the crown's root. A holder now compares those at its start. It serves no extent with such a stripe until a twin's copy has mended it, and then indexes the extent again. If all copies are zeroed, the extent is unreadable, and a backup is needed.

**Not chosen.** Spoiling the stripe's checksums would refuse only that stripe, but destroys its sound leaves. Calling the extent unusable would need a whole sound twin, where three copies with different wrong stripes can mend each other.

**Cost.** A start reads one page of nodes for each stripe, which is about a byte a leaf.

**Tests.** `faults::extents::passing_faults` in the store. Two tests break the path of each change and open of a start, a fold, a fetch and an admission in turn, and run the scrub, the audit and the repair meanwhile. A failed sync still ends the process, since the kernel may have dropped the pages. The third test plants a zeroed stripe.
