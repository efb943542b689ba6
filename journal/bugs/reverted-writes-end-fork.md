# A fork that tried and reverted writes was ended for memory that it did not hold

**Found by** independent model testers of the store and of the limits.

**How it showed.** After about 800,000 reverted items on a server of 1 GiB, a path, `roots` or a seal ended the fork for its share of memory. Padding did the same.

**Cause.** The estimate of what hashing needs came from a running count of items sent, which only `roots`, `publish` and a seal reset.

**Fix.** Each request starts from the fork's cursors: the positions since the last hashed point, and no more than the changes that are not padding.
Within one request, items are still counted as sent, which the request's size bounds. No cost.

**Test.** `reverted_writes_and_padding_need_no_memory_to_hash` in `crates/store/tests/embedded.rs`.
