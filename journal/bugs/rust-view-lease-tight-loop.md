# Rust: a loop of nothing but cache hits lost its fork to the lease

**Found by** looking in the Rust client for the bugs that were fixed only in TypeScript.

**How it showed.** `view.get(…).await` of a cached key, in a loop on a runtime with one thread. `tree_state` and ops that the view answers did the same.

**Cause.** As in [view-lease-tight-loop](view-lease-tight-loop.md). A view yielded only after it had sent a write.

**Fix.** Every 16th use looks at the clock, and a call yields if the last wait was over 20 ms ago.

**Test.** The three `a_loop_of…` in `server::view_edges`.

**Cost.** One yield in 20 ms.

**The other five have no twin.** `view_edges` has tests for [a `get` behind a refused write](view-get-behind-refused-write.md) and [a second commit](view-unfrozen-by-bad-commit.md), which passed as the code was. By reading: a Rust view has no `close`, hands out only owned values, and sends a miss to its fork only after the base has failed.
