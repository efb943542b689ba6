# A fork's requests wait without a bound for reads that hang

**Found by** a model, as what the fix of [proof-waits-for-hung-reads](proof-waits-for-hung-reads.md) left. It stands.

**How it showed.** A write that needs pages which are not in memory gets no answer while the disk's reads hang, and so nor does a commit that is queued behind it. No page gives a write a deadline, but
one disk of a minority stops a builder, as in [commit-hangs-on-hung-disk](commit-hangs-on-hung-disk.md). Nothing is lost or answered wrongly. It was shown on the store alone, not on a server.

**Cause.** Only a proof, and the hashing for a commit's expected roots, run under `unless_reads_hang`. A fork's other requests and an embedded snapshot's reads have no limit. A server ends a `Read` call after 60 s.

**Fix.** None. Failing the read itself was rejected for the reasons in the proof's account. Putting every request under the proof's rule has not been tried. It would not help a request that faults on a mapped page,
since that holds its thread.

**Test.** `a_write_whose_cold_reads_hang_is_answered` in the store's `tests/hung_reads.rs` is expected to fail. With the hang left out, the write is answered at once.

**Cost.** The client must give up by itself, and use another server.
