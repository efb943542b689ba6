# A damaged leaf behind a long backlog stopped folding for good

**Found by** an independent model tester, from a lead that came of reading the code.

**How it showed.** A pin kept 200 layers, and a bit flipped in a leaf that layer 181 changes. When the pin ended, the server neither folded, nor repaired the leaf, nor copied the state.

**Cause.** A fold takes 128 layers at a time, and merging their keys into the index reads some old leaves. Repair judges a leaf as of the last layer that is due, where this one had a sound version in layer 181. So it saw nothing to mend,
and the fold never got that far. Building a damaged index again failed in the same way.

**Fix.** A leaf's key never changes, so both take it from a later layer of the fold if the base's version is unreadable. The fold then overwrites the damage.

**Test.** `a_damaged_leaf_that_a_much_later_layer_replaces_stops_no_fold` in the store's `faults/repair.rs`, with a sound index and with a damaged one.

**Cost.** None without damage.

**Considered.** Beginning no more than 128 layers at once. Repair would then need the leaf as of a block that the peers have pruned, and so a copy of the whole state.
