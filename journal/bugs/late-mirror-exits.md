# A mirror that is behind every log exits

**Found by** an independent model that read the manual. Rank 2.

**How it shows.** The mirror exits, and told its owner to empty a sound directory, which gives up all that it has proved.

**Fix, in part.** It exits only once [every voter's log is too short](mirror-exits-at-one-short-log.md), and says to move the directory aside.

**What stands.** An archive could give the missing blocks' writes. But a mirror also needs the rewinds, verdicts and members of the purged entries, which only a copy of the state has. It would have to take such a copy and then prove each block between the two states. That was not built. To copy again unproved would let a cluster make a mirror accept any state.

**Tests.** In `cli::mirror`, `a_mirror_that_the_log_has_left_behind_stops_until_it_gets_a_new_directory` replaces `…_until_its_owner_empties_it`, with only the advice changed. `…_catches_up_from_an_archive` is expected to fail.

**Cost.** Such a mirror serves nothing until its owner acts.
