# The baseline

The commit whose subject starts with `baseline:` is the first version that ran the default workload on three server processes and
100 million leaves. Later versions are measured against it.

The first run, of the code at `0b94458`, shared its 32 cores with other work at a load average of 80. It gave no wrong answer
(2,489 checked), and missed all 10 slots: p50 11.3 s, p99 23.3 s, 71 s of server CPU a slot. The leader was then killed, and then
the cluster restarted, in 1.2 s. All 9,608 sampled roots, leaves and paths of the 8 blocks read the same at each stage.

On idle machines it was measured again beside the later code; [figures-0.1.0.md](figures-0.1.0.md) has both. With AVX-512 IFMA, five servers and
50 million leaves, it missed no slot: p99 4.3 s and 98 s of server CPU, which the later code did not improve on (4.3 s, 97 s).
Without IFMA, on three servers and 100 million leaves, it took 12 s and 278 s, and the AVX2 kernel brought that to 10 s and 239 s.
