# A refused seal emptied a view's key list

**Found by** an independent model tester of the clients.

**How it showed.** A builder's 65th seal was refused. The list that it published with the repeat was empty, so no verifying validator could check the block.

**Cause.** The list starts again when a seal is called, and nothing took that back.

**Fix.** The keys from before a refused seal count again. Rust also notes the misses that only the fork answers, as it does all of them after such a seal.

**Test.** "a refused seal leaves the key list as it was, and it goes on growing" in `crates/client/tests/call-rules.txt`.

**Cost.** None.
