# A Rust or Python verifying view refuses a valid block that reverts over 4,096 blind puts

**Found by** an independent model tester, on c0a5318a. **It stands, and has no test in the project.** This is the tester's note.

Rank 3. Plain use. WI5.

A transaction does `checkpoint`, 4,097 `put`s of slots that it has not read, and `revert`. With the builder's own key list, `verifying_view` gives `unavailable: the witness lacks key ...`, and no roots. Every time; 4,000 pass (`--control`). The manual names no such limit, and a key list may have 262,144 keys.

**Cause (read).** `MAX_HELD_WRITES = 4096` in `crates/witness/src/state.rs`. The builder lists reverted blind puts only if a fork's op came between. The count is of writes, and one slot that is put 4,097 times does it too (run once). TypeScript's `VerifyingView` has no such limit (read), so validators of two languages would disagree on one block.

**Rule.** Whatever a builder leaves out of its list, every verifier must be able to hold back: index the held writes and drop the cap, or list the keys past it.

Sibling of `verifying-view-refuses-valid-block`.
