# A multiproof with no leaves held for any root

**Found by** an independent model tester.

**How it showed.** Python's `verify_multiproof` accepted such a proof for the root 5. It proved no key, but a caller that took success for "this server has that root", or for "all my notes exist", was misled.

**Cause.** Rust and TypeScript checked that all top nodes equal the root, and there was none.

**Fix.** Both demand exactly one. Python uses Rust's, and says that the proof has no leaves. A witness's check has the same shape, but there the proof is empty only for a full tree that the block neither reads nor changes, and the trusted root is carried over.

**Not chosen.** The server could add some leaf to an empty proof. A client that takes the first leaf for its own would then be wrong.

**Cost.** An honest proof of no keys, or only of values that an append-only tree lacks, now fails too.

**Tests.** `a_multiproof_without_leaves_leads_to_no_root` in the trees' `proofs`, and a case each in TypeScript's `proofs.test.ts` and Python's `test_blocks.py`.
