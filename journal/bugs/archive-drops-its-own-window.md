# An archive that copied the state deleted a window of blocks that it had served

**Found by** an independent model tester of spread bases and archives.

**How it showed.** The only archive listed blocks 0 to 50, with a window of 32. It was stopped until the logs no longer reached it. Afterwards blocks 20 to 50 were pruned for good.

**Cause.** A block goes into a span only when it leaves the window. A copy of the state deleted the old store's layers, which were the only copy of the rest.

**Fix.** Both places where a copy removes the old layers hand them to `archive/window/` first. The next start appends those that the new chain has as canonical and final, each
hashed like a peer's, and healing takes them from there too. A file goes once a span has its block or the chain has dropped it.

The first plan was to append them just before the swap. But on a short disk the old store goes before there is a new chain to judge by, and a damaged span could not take them.
Keeping the files has neither problem, and lets an operator who replaces the store by hand save the window with one `mv`.

**Test.** `a_copy_of_the_state_costs_no_block_that_the_archive_had_wherever_the_power_is_cut` in `crates/store/tests/faults/outlived_stores.rs`, on a roomy disk and a short one.
Two older tests expected the range before a gap to end where the window began. They now expect it to end with the old tip.

**Cost.** The window is copied once more, and on a short disk its layers no longer make room for the copy, unless `archive/` has a volume of its own.
