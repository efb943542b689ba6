# A seal at the end of a published block ended the server

It was in no release, and was found by reading the callers of `roots`.

A fork that has retraced a whole published block [takes its roots with no hashing](../hashing-a-block-once.md). A seal asked for the roots in the same way, and took for granted that the fork was then hashed. So it failed the assertion that a proposal is.

A seal now marks its view as needing hashes first. `validators_that_want_only_a_block_s_roots_get_them_with_no_siblings_sent` seals such a fork and reads a path from it, and failed before the fix.
