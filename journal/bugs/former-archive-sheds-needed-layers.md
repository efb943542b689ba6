# Replacing a voter by a former archive shed the holders' only layers

**Found by** an independent model tester, from a lead that [voters with a history](archive-voter-strands-the-others.md) had left. Rank 1.

**How it showed.** An open fork kept the holders from folding, while an archive folded on. The archive then replaced the only voter. No server had the layers between the floor and its fold, so the holders never caught up, and those blocks were on one disk alone.

**Cause.** A removal counted extents, parts and histories, but took every voter to have the floor's layers. And a store with a history never reported that it lacked some.

**Rule.** Once the base is spread, a voter goes only if a majority of the resulting voters reports that it has those layers, or if it lacks them itself. A silent one does not count, and nor does an archive that still folds by itself, whose last heartbeat may outlive its restart as a voter. With `--drop-copies` one such voter is enough, and none if the leaver is silent, or a cluster could never be rid of a dead voter.

The same report keeps whole bases from being given up while a voter with a history lacks layers.

**Not chosen.** To refuse `add-voter` too: it takes no copy away. To have holders fetch whole extents from the new voter: that is a new way to recover. To wait in the command: a pin can hold the floor for minutes, and other changes would queue behind it.

**Cost.** The floor rises by 8 blocks at a time, so on an idle chain the refusal can last until `pin_deadline_ms`.

**Test.** `cli::last_copies::a_former_archive_replaces_a_voter_only_once_the_holders_have_folded_as_far`.
