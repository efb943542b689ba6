# A verifying view refused valid blocks

**Found by** an independent model tester.

**How it showed.** With the builder's own key list, a validator got `unavailable` if a transaction read with `values`, reverted a `write`, or had one refused.

**Cause.** The list had only the keys of `get`, and a witness adds only the writes that stay.

**Fix.** The list also has the keys of every read by key that the fork answers, and of a `write` or an insert that is refused or under a checkpoint. `values` no longer fails behind a `put` that is held back. TypeScript's builders list them too.

**Test.** `test_a_verifying_view_checks_a_block_whose_fork_gave_answers`. The case of a refused seal's key list in `call-rules.txt` now counts its refused key.

**Cost.** Such lists are longer. Reads by index, and roots or paths behind a blind `put` that is then reverted, still need what the list cannot name.
