# A fork's requests waited without a bound for reads that hang

**Found by** a model, as what the fix of [proof-waits-for-hung-reads](proof-waits-for-hung-reads.md) left.

**How it showed.** A write that needed pages which were not in memory got no answer while the disk's reads hung, and so nor did a commit that was queued behind it.
One disk of a minority thus stopped a builder, as in [commit-hangs-on-hung-disk](commit-hangs-on-hung-disk.md). Nothing was lost or answered wrongly. It was shown on the store alone, not on a server.

**Cause.** Only a proof, and the hashing for a commit's expected roots, ran under `unless_reads_hang`.

**Fix.** Every request of a fork, a seal and a snapshot's reads run under that rule. The fork ends, so all that is queued behind gets `fork_not_found` at once. A `Read` call fails whole as `unavailable`, which a client takes to another server.

That would have spread a false alarm to every long request. A direct read was timed until its request was next polled, which under overload can be seconds after its page has come. It is now timed until the page arrives.

**Test.** `a_write_whose_cold_reads_hang_is_answered` and `a_seal_and_a_snapshot_whose_cold_reads_hang_are_answered` in the store's `tests/hung_reads.rs`, and `a_request_that_waits_for_a_core_after_its_direct_reads_is_no_stall` in the disk's `tests/gather.rs`.
No server has been tried on a real disk whose reads hang.

**Cost.** A timer for each request that does not end in its first slice. While one read of the process hangs, every request that has lasted 8 s fails, whatever it waits for.

**The other calls.** Looking up an old header or event, opening an archived block and finding or copying a proposal came under the rule later. Their reads ran on threads that nothing timed, so a deadline alone would not have fired: they now count as reads too.
The test is `calls_about_old_blocks_whose_reads_hang_…`. The look-up of a verdict needs no such deadline, since its submission has one.

**Left.** A request whose page is evicted after its prefetch holds its thread in the fault, so nothing can answer for it unless that is a bulk thread. That comes with mapped files, and no test can make a fault hang, so the manual lists it under what is not promised.
