# A reader within its share kept a builder from building

**Found by** an independent model tester of the limits.

**How it showed.** A reader opened and closed pairs of forks, and a builder lost its forks for memory, of which 1 MiB of 542 was charged to readers.

**Cause.** A cursor whose roots were asked for on a shared segment lingers for 6 s for forks that may follow, and keeps the whole segment. That counted for no
client, and happened however short memory was.

**Fix.** A cursor lingers only while the store has memory to spare, as reverted tries already did. What lingers is still charged to no client.

**Test.** `closed_forks_leave_nothing_for_others_when_no_memory_is_spare` in `crates/store/tests/leftovers.rs`.

**Cost.** When forks hold more than `forks_spare_bytes`, one that follows a closed fork does that work again.
