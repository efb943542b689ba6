# A verifying view refused valid blocks

**Found by** an independent model tester.

**How it showed.** With the builder's own key list, a validator got `unavailable` if a transaction read with `values`, reverted a `write`, or had one refused.

**Cause.** The list had only the keys of `get`, and a witness adds only the writes that stay.

**Fix.** The list also has the keys of every read by key that the fork answers, and of a `write` or an insert that is refused or under a checkpoint. `values` no longer fails behind a `put` that is held back. TypeScript's builders list them too.

**Test.** `test_a_verifying_view_checks_a_block_whose_fork_gave_answers`. The case of a refused seal's key list in `call-rules.txt` now counts its refused key.

**Cost.** Such lists are longer. A list names keys, so a verifying view can read by index only the leaves that the witness has anyway.

## Behind a blind `put`

An independent model tester still had 15 of 696 valid blocks refused. Each put a key that it had not read, under a checkpoint, ran a `write` or an insert, and reverted. Roots and paths failed in that place too.

**Cause.** A verifying view holds such a `put` back, but must apply it before any of those.

**Fix.** Before such an op, a builder lists the keys that it has written under its open checkpoints, in Rust and in TypeScript.

**Test.** `server::verifying_view::any_op_may_follow_a_blind_put_…`, and one in TypeScript's `witness.test.ts`.

**Cost.** Those keys are in the list. A block of only `get`, `put`, `insert` and `append` lists no more than before.
