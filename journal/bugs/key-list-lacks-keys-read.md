# Sibling branches erased a branch's key list

**Found by** an independent model tester of the clients.

**How it showed.** In Rust and Python, once its siblings had fetched twice the cache's size, a branch's `publish_keys()` was empty.

**Cause.** The list was kept as positions in the shared cache.

**Fix.** A view notes the keys themselves, as TypeScript's does. A list is still cut at `cached_keys`, with no error.

**Test.** `a_sibling_that_turns_the_cache_over_takes_no_key_from_a_list` in `crates/server/tests/server/branches.rs`.

**Cost.** A key's first read stores the key, in place of 4 bytes. This was not timed alone.
