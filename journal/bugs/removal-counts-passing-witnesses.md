# The removal of an archive counted witnesses that a voter was about to delete

**Found by** the full checks, in which `an_archive_that_could_not_save_new_orders_does_not_vouch_for_them` failed now and then. An independent model tester made it repeat.

**How it showed.** Of two archives, one could save no witness. `admin remove` let the other go without `--drop-history`, and a moment later block 1 had no witness anywhere. An open fork of block 0 makes that moment as long as one likes.

**Cause.** The guard summed the sound orders of every server that stays. One that is no archive keeps an order for as long as its layer, which outlives the window until the next fold.

**Rule.** Before the window, only an archive's copy counts.

| Not chosen | Why |
|---|---|
| A voter leaves those orders out of its inventory | An archive that is catching up fetches them by that list, and may be just in time |
| Wait for the voters to fold, and ask then | A pin may hold a fold back for as long as its budget lasts |

**Test.** `witnesses::nor_does_a_voter_that_has_yet_to_fold_their_blocks`.
