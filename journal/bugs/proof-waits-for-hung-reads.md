# A proof waits without a deadline for reads that hang

It stands.

**Found by** a model, from reading the code while it fixed [commit-hangs-on-hung-disk](commit-hangs-on-hung-disk.md).

**How it shows.** A commit whose proof needs pages that are not in memory gets no answer while the disk's reads hang. Nothing has been sent to the leader by then, so no block is in doubt.
It has been shown on the store alone, and not on a server with a real disk.

**Cause.** The commit's 10 s begin after the proof, and neither `Gather::wait` nor `Prefetch::wait` has a limit.

**Why it is not fixed.** A fixed limit on the whole proof would refuse large blocks on sound, slow disks. It has to be on each read, and a page that is evicted after its prefetch faults on a worker thread, where no limit can reach. No fix was tried.

**Test.** `store::faults::hung_reads::a_proof_whose_cold_reads_hang_is_answered` is expected to fail. The simulated disk cannot hang a mapping, so the test holds the only thread on which cold pages are read. With warm pages the same proof ends.
