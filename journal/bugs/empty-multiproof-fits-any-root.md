# A multiproof with no leaves held for any root

**Found by** an independent model tester.

**How it showed.** Python's `verify_multiproof` accepted such a proof for the root 5. It proved no key, but a caller that took success for "this server has that root", or for "all my notes exist", was misled.

**Cause.** Rust and TypeScript checked that all top nodes equal the root, and there was none.

**Fix.** Such a proof now has the root as its one sibling, and both verifiers demand that. Python uses Rust's. A witness's check has the same shape, but there the proof is empty only for a full tree that the block neither reads nor changes, and the trusted root is carried over.

**Not chosen.** At first we refused every such proof. A test of wallets' calls showed that honest ones must verify, as for a note that is not yet in a block. The server could add some leaf to an empty proof. A client that takes the first leaf for its own would then be wrong.

**Cost.** The verifiers of 0.4.0 refuse the new form.

**Tests.** `a_multiproof_without_leaves_holds_only_for_the_root_that_it_gives` in the trees' `proofs`, and a case each in TypeScript's `proofs.test.ts` and Python's `test_blocks.py`.
