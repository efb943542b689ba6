# A look-up among keys with long shared prefixes waited for the disk on a fork's thread

**Found by** the design of [the window's key index](../window-key-index.md), which left it open.

**How it showed.** A server's layers were paged out, and a fork then made 57 `find`s among clustered keys. Each took a major fault on a runtime thread, which other forks share.

**Cause.** The index keeps 44 bits of a key. It settled more than three ties by reading the keys from the mapped layers, without asking whether their pages were in memory.

**Fix.** The search asks first. If it meets a cold page it is run again on a thread that may block. The same 57 faults then fell on such threads.

**Test.** `a_search_that_must_not_wait_reads_no_cold_key_…` in the store's `window_keys.rs`.

**Cost.** One check for each key that such a tie reads. Like every read, it trusts for up to a minute that a page which was in memory still is.
