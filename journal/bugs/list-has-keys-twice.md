# A Rust or Python key list fills up with duplicates, and verifying views then refuse a valid block

**Found by** an independent model tester, on c0a5318a. **It stands, and has no test in the project.** This is the tester's note.

Rank 3. Plain use and default settings, but a large block. WI5, WI10; CL12 ("a dry run changes no answer").

A builder dry-runs and then executes a block that reads 140,000 slots, and `write`s 135,000 of them under checkpoints. `keys_read()` has 262,144 entries, of which 135,000 differ. The last 5,000 real reads are cut off in silence, and a verifying view with that list says `unavailable`. 2 of 2. Without the dry run (`--control`) the list has the 140,000 keys, and the block verifies.

**Cause (read).** `Cache::note_answered` lists a key that is not cached through `uncached`. Once its value is cached, `Generation::read` lists it again. Both take from `KeysRead::room`.

**Rule.** The bound counts distinct keys, as TypeScript's `Set` does.

**Siblings (read).** With no dry run: `values` or `low_leaf` of a key and then its `get`; a branch, whose `uncached` starts empty. So a fix of `dry-run-lists-its-keys` alone passes this script and leaves those.
