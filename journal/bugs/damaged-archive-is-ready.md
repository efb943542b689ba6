# An archive that knew that it lacked old blocks was ready

**Found by** an independent model tester.

**How it showed.** `status` said "block 1 of the archive is damaged" while `/ready` gave 200. The twin's disk was replaced, and blocks 1 to 10 were gone. A new archive was also ready before it had copied any history.

**Cause.** Readiness took both sides from the log, which lists all that a history may have, sound or not.

**Rule.** An archive counts only its own sound spans, as a removal does, and the blocks that its store has yet to append. It is excused from damaged blocks only once its repair has failed, and the other archive answers that it has no sound copy either. A new archive waits for all that an answering one has, unless its disk is full.

| Not chosen | Why |
|---|---|
| Wait whatever the other has | Two archives with the same damage would never be ready again |
| Wait only for what the other has sound | One flipped bit makes a whole span unsound, so an emptied archive would be ready, and the rollout would destroy that span's other blocks |
| A new archive waits for a silent one | It may be there to replace that one |

**What stands.** Damage counts once a read or the scrub has met it. An emptied archive whose only donor has a damaged block stays unready until that donor is repaired or removed.

**Tests.** `readiness::a_damaged_archive_waits_for_a_sound_one_but_not_for_one_with_the_same_damage` and `readiness::a_new_archive_is_ready_only_with_the_history_of_one_that_answers`.
