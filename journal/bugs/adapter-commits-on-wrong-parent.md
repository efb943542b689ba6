# The adapter committed a block on another branch's parent

**Found by** an independent model tester of the clients.

**How it showed.** B3 replaced A3, with the same transactions in a later slot. A restarted node whose source still had A4 committed it on B3, which gave an archive root that no real block has.

**Cause.** Only the four trees of the header's state were compared, and the cluster's tip was taken for the parent.

**Fix.** The parent's archive root must be the header's `lastArchive`, before anything is dropped or committed. An empty `lastArchive`, which no real block has, still passes as it does in Aztec 4.

**Test.** `a block is not committed on another branch's parent with the same state`, in `reorgs.test.ts`.

**Cost.** Made-up blocks with a random `lastArchive` are refused, though Aztec 4.1.2 takes them.
