# A start took more than `memory_bytes` if the window was full

**Found by** an independent model tester, with the script `extremes/start-outgrows-memory`. A server of 2 GiB that had run within 1,227 MiB took 2,560 MiB at each start.

**Cause.** A start gathered every key of every layer in 64 bytes, sorted them all, and only then built the index of 18 bytes a key.

**Fix.** Each layer's keys are sorted already. So samples cut them into ranges of about 262,144 keys, and each range is gathered, sorted and made into buckets by itself. Batches of *layers* were not tried: each would be merged into every bucket, while the old and the new index both exist.

**Seen.** With 512 MiB and 7.4 million keys, the script's two starts now peak at 216 and 235 MiB, where the tester saw 650. The time of a start was not compared on a quiet machine.

**Test.** `start_memory.rs` in the crate `state`, which reads the process's peak.
