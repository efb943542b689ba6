# After a restore that lost its tip, a socket went back to genesis

**Found by** an independent model tester.

**How it showed.** A node had 7 blocks and the backup 5. Restarted for the new cluster, it had none.

**Cause.** It saved only its tip, whose header alone named its ancestors.

**Fix.** It also saves its newest 64 runs of consecutive block numbers, each with a hash. A start goes on from the last of those blocks that is left.

**Test.** `a node that starts after a restore goes on from its last block that is left`.

**Cost.** A directory that no run of 0.5.0 has changed still syncs anew.
