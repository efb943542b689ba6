# A repair of `chain` wrote over sound records

**Found by** an independent model tester of [the records' new form](holds-fill-the-chain-file.md), which caused it.

**How it showed.** A voter had been behind at the upgrade, so one of its records was shorter than its peers'. One flipped bit in that record had a peer's records written over all later ones.

**Cause.** The repair took each place for damaged at which no record began, and went by the peer's offsets.

**Fix.** It refuses a peer if a sound record begins anywhere in a place that it would write.

**Test.** `chain_repair.rs` in the store, which fails without the fix.

**Cost.** Such a server cannot mend that file in place. It logs the damage, and copies the state once it has to read that record.
