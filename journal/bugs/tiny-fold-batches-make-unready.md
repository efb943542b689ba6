# With tiny fold batches, servers were unready for over 40 s

It is the setting's own effect, and nothing was changed.

**Found by** an independent model tester of spread bases and archives, on a busy machine and with no script.

**What was tried.** Six servers of a spread base and an archive took 10 to 20 blocks a second, with `fold_batch_bytes = 1` and 15 ms added to each sync. Holders that were killed or emptied were ready again in 1 to 25 s.
The archive fell ever further behind, at about 2 blocks a second, and so stayed unready. Without the setting it kept up.

**Cause.** A spread base ignores the setting. A whole base, such as an archive's, then folds each layer alone, with all of a fold's syncs, and applies blocks no faster than it folds. At 0 it folds all that are due at once.
A backup from such a server waits for it. Servers of a spread base that stayed unready under load may also have met [grow-under-load-copies-again](grow-under-load-copies-again.md).
