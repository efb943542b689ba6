# A proof waited without a deadline for reads that hang

**Found by** a model, from reading the code while it fixed [commit-hangs-on-hung-disk](commit-hangs-on-hung-disk.md).

**How it showed.** A commit whose proof needed pages that were not in memory got no answer while the disk's reads hung. Nothing has been sent to the leader by then, so no block is in doubt.

**Cause.** The commit's 10 s begin after the proof, and neither `Gather::wait` nor `Prefetch::wait` has a limit.

**Fix.** Each batch of cold reads notes when its present read began, and so does each bulk thread for its job, where a page that was evicted after its prefetch faults. A proof, or the hashing for a commit's expected roots,
that has lasted 8 s while one such read has too fails as `unavailable`. Its fork ends, since its state was dropped half way, and a replayable one is built again.

| Option | Why not |
|---|---|
| A limit on the whole proof | It refuses large blocks on sound, slow disks |
| Fail the read itself | The applier would take that for a layer that it cannot get, and copy the state after 15 s. Every retry would hold one more thread |
| Time only the proof's own reads | It also waits for hashing that other forks have begun |

**Test.** `a_proof_whose_cold_reads_hang_is_answered` in the store's `tests/hung_reads.rs`. The simulated disk cannot hang a mapping, so it holds the only thread on which cold pages are read. No server has been tried on a real disk
that hangs. `work_whose_reads_are_slow_and_get_on_has_no_deadline` in `sched/hang.rs` is the other side.

**Cost.** A lock and an allocation for each batch of cold reads, and a reading of the clock for each read and each bulk job. A disk that stalls for 8 s ends the forks that are being committed. The rule is for the
process, so a hung read of one store also ends the long proofs of another that is embedded beside it.

Other requests have [their own account](requests-wait-for-hung-reads.md).

**Left.** A commit whose page is evicted after its prefetch and faults on a thread of the runtime, or on a blocking one, still waits, unless some timed read hangs too.
