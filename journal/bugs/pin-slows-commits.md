# One idle fork made every commit's cost grow with the blocks since

**Found by** an independent model tester of hangs, with no fault.

**How it showed.** With one idle fork, the CPU for an empty block went from 4.6 to 10.8 ms over 9,000 blocks. Each block also added a memory mapping, of which Linux allows 65,530.

**Cause.** Five pieces of work went over all layers. Each commit planned pruning, walked its block's ancestors twice, copied the table of layers, and added up their keys for its admission. The scrub looked through
all layers after each one that it checked. No budget counted layers.

**Fix.** A commit lists only the layers that are due, and takes its block's ancestry from the parent. The table has pages of 128 layers that its versions share, and keeps its sums. The scrub asks the chain for the
blocks that are nearly due. Pins keep at most 16,384 layers, which bounds the mappings.

**Test.** `a_commit_does_no_more_work_for_the_layers_that_a_pin_keeps` in the store's `upkeep.rs` counts the blocks that a commit visits and the entries that it copies, beside 100 layers and beside 600, and asserts that
nothing lists all layers. `a_pin_keeps_only_so_many_layers_…` in `faults/pacing.rs` shows the bound.

**Cost.** On a chain of over 27 blocks a second, a pin ends before its default deadline. A look-up of a layer follows one more pointer. A commit still copies a pointer for each page, which is 128 at the pins' budget,
and pruning still goes over all layers ten times a second.

**A wrong guess.** After the first fix the tester's script still failed now and then, and we blamed the copy of the table. A profile at 5,000 layers showed the sum of the keys at 6% of the server's time, and the scrub at 5%.
