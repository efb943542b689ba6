# One idle fork made every commit's cost grow with the blocks since

**Found by** an independent model tester of hangs, with no fault.

**How it showed.** With one idle fork, the CPU for an empty block went from 4.6 to 10.8 ms over 9,000 blocks. Each block also added a memory mapping, of which Linux allows 65,530.

**Cause.** Each commit planned pruning over all layers, and walked its block's ancestors twice. No budget counted layers.

**Fix.** A commit lists only the layers that are due, and takes its block's ancestry from the parent. Pins keep at most 16,384 layers, which bounds the mappings and what is left of the cost: a commit still copies the table of layers.

**Test.** `a_pin_keeps_only_so_many_layers_…` in the store's `faults/pacing.rs` shows the bound. `a_commit_visits_no_more_blocks_for_the_layers_that_a_pin_keeps` in the store's `upkeep.rs` counts the blocks that a commit's walks visit, beside 20 layers and beside 200. It does not count the copy of the table, which still grows up to the bound.

**Cost.** On a chain of over 27 blocks a second, a pin ends before its default deadline.

**What stands.** On a debug build the tester's script went from a ratio of 2.0 to between 1.2 and 1.4. On a release build and a busy machine it still exceeds its limit of 1.5. A persistent map would end the copy, but every read looks layers up there.
