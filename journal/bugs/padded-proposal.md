# A published proposal of mostly padding took the other servers past `memory_bytes`

**Found by** independent model testers of the limits and of the store.

**How it showed.** A proposal with 30 million zeros took 155 MiB on its own server, and 1,940 MiB on each of the two that fetched a spare copy.

**Cause.** Padding is a count in a fork and in the encoded steps, but decoding wrote out 64 bytes for each position.

**Fix.** Decoded steps keep their padding as counts (`store/src/trail/step_list.rs`), and are taken 65,536 at a time. That also serves a publication, and a server that hashes a block again.

**Test.** `padding_takes_no_memory_on_the_servers_that_keep_a_proposal` in `crates/server/tests/memory.rs`.

**Cost.** None.
