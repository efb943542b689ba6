# A TypeScript branch read its sibling's writes

**Found by** an independent model tester of the clients.

**How it showed.** A view sealed while its `load` was under way. A branch that had written nothing then read the sealed balance as the base's.

**Cause.** A list is asked for on the fork, which answers for whatever base it has by then. The seal overtook the load, and the answer went into the cache of the old base, which the branches share.

**Fix.** An answer of the fork counts only if no seal had been called by the time it came. Otherwise the list is asked for again, by the base's name. Rust's `BaseReader::remember` had this rule.

**Test.** "a load that a seal has overtaken does not show a branch the sealed writes" in `crates/client/tests/call-rules.txt`.

**Cost.** A load that a seal overtakes takes one more round trip.
