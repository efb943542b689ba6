# A view of a fork that had writes did not read them

**Found by** an independent model tester of the clients, by reading.

**How it showed.** `ExecutorView::of` took such a fork. `get` then gave the base's value, though the commit would have the write.

**Cause.** Only a comment forbade it.

**Fix.** Every call on such a view is `invalid_argument`.

**What else was considered.** To return a `Result` would break every program that calls it.

**Test.** `a_view_of_a_fork_that_has_changes_reads_nothing` in `crates/server/tests/server/view_edges.rs`. The helper of `held_heads.rs` made such a view, and now writes through the view.

**Cost.** None.
