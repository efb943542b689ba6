# A Rust or Python dry run puts its keys into the builder's public list

**Found by** an independent model tester, on c0a5318a. **It stands, and has no test in the project.** This is the tester's note.

Rank 3 (a leak of keys, with no values). Plain use. SEC8's intent; `keys_read`: "the keys that real reads have needed"; a dry run is on "a scratch copy".

A builder dry-runs candidates 500, 600 and 700, and executes only 500. If `execute` calls `write` under a checkpoint, `publish_keys()` gives `[500, 600, 700, 500, 600, 700]`. So validators learn the accounts of transactions that were left out. Every time. With `put` (`--control`) it gives `[500]`.

**Cause (read).** The scratch view shares `BaseReader`, and `route` in `executor/submit.rs` calls `note_keys_of`, `note_keys_asked` and the new `note_revertible_keys` in `Mode::Dry` too. TypeScript's scratch notes nothing.

Each key also comes twice: once through `uncached`, and once when it is cached. That halves the room: see `list-has-keys-twice`.

**Rule.** Nothing in `Mode::Dry` notes a key, and a key is listed once.

**Siblings.** `values`, `low_leaf` and `find` in a dry run; a `put` before any `write`.
