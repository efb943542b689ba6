# Three small faults of copies and layers

**Found by** independent model testers, as leads. None of the fixes has a cost.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Damage in a dropped layer that a fork pinned forced a copy of the whole state | No peer had the layer, which counted as having been left behind | Only that block's reads fail | `repair::damage_to_a_dropped_block_that_no_peer_has_calls_for_no_copy` |
| A drained spare became a successor | Placement ignored drains | It comes last among holders that suit equally. Barring it would leave new extents short after a forgotten drain | `lasting_copies::a_drained_spare_is_the_last_choice_as_a_successor` |
| `part-N.incoming` outlived a migration | Only whole parts were deleted | It goes with them | `cli::migration::a_part_that_was_being_fetched_goes_with_the_others` |
