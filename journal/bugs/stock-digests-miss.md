# A client made from the .proto could not name a published block

**Found by** an independent model tester, with the script `users/stock-digests-miss`.

**How it showed.** A builder sent a write with stock protobuf, and published it. A reader that named the very same bytes by their hash was told to send them.

**Cause.** A server made a published write known by encoding it again as the Rust client does, with padded varints. The manual did not give that encoding.

**Fix.** A published block is named by [a specified digest of its steps](../tree-digests.md), in the op `match`. `known_write` names only bytes that were sent to that server by a reader or by the same identity, so the script's own request is still unknown.

**Test.** `clients/python/example.py`, which CI runs, matches with generated code alone. Rust and TypeScript check the manual's vectors, which Python made.
