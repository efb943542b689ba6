# A Rust or Python key list filled up with duplicates, and verifying views then refused a valid block

**Found by** an independent model tester.

**How it showed.** A block read 140,000 slots, each with `values` and then with `get`. Its list had 262,144 entries, of which about half differed. The last reads were cut off, and a verifying view with that list said `unavailable`.

**Cause.** A key was listed once before its value was cached, once in each generation of the cache, and again by each branch. Every entry counted against the bound.

**Rule.** `KeysRead` gives each key once, and its bound counts different keys, as TypeScript's `Set` does. The cache's own set of uncached keys is gone.

**Option not chosen.** A set that every first read goes through. That adds a look-up to an executor's hottest path, and each branch would have to copy it. So keys are still pushed on a list. Repeats are taken out when it is read, or has reached twice the bound, and only if it has had more than one source. Neither way was timed.

**Test.** `verifying_view::a_list_has_each_key_once`, and the test in `keys_read.rs` for the bound. The cache's own test now expects its one key once.
