# `bench` buried an imported state without asking

**Found by** an independent model tester of the operator's tools.

**How it showed.** On a cluster founded on an import, `bench` committed and finalized generated blocks with no question. They cannot be rewound.

**Cause.** Block 0 counted as having only generated leaves, and an import is always block 0.

**Fix.** Block 0 counts only if its genesis has a seed, or every root is that of the prefill. An import drops the seed.

**Test.** `forkwood/tests/cli/sparing.rs`: `bench_asks_before_it_buries_an_imported_state_and_obeys_a_signal_meanwhile`.

**Cost.** None.
