# A rewind made an emptied archive ready before it had its history

**Found by** an independent model tester.

**How it showed.** An emptied archive rightly waited. After about one rewind in three, `/ready` gave 200 with only blocks 11 to 28. The twin's disk was replaced, and block 3 was gone.

**Cause.** A history passed for the one that a server runs with if the log listed a block after the tip for it. The lost one had been cut at the old tip, so it did after a rewind, until the archive's next entry. Another archive's lost history did for as long as that one was down.

**Rule.** An archive takes [its own side from its store](damaged-archive-is-ready.md). Another's present history is the one without an end, whatever the tip.

**Tests.** `readiness::nor_is_it_after_a_rewind`, and `histories::a_history_that_was_left_at_a_later_tip_is_not_the_present_one`.
