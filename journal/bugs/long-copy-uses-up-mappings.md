# A copy that lasted 65,000 blocks aborted its server at every start

**Found by** an independent model tester, with the script `extremes/long-copy-uses-up-mappings`.

**Cause.** The copier kept every layer since its start mapped, to link the next one, and opened them all to check and fold them at the end. A resumed copy mapped them all again.

**Fix.** [Past 8,192 blocks it only stores them](../long-copies.md), folds them 128 at a time, and checks them in the base.

**Tests.** `long_copies.rs` in the store's `faults`.
