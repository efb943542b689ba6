# The adapter gave another branch's block if a reorg landed during the call

**Found by** an independent model tester of the clients.

**How it showed.** A node at A4 asked for `getSnapshot(3)` and `fork(3)` on a slow link, while another node replaced A3. Both gave B3, which it had never synced.

**Cause.** It asked whether its head was canonical, and then for the canonical block at the height, with room for a rewind between.

**Fix.** `Chain.ancestor` reads the tip first, and takes the canonical block only if its number is not above that tip's. Such a block was canonical all along, since a dropped number never returns. Otherwise it walks the head's parents. Asking in the other order would do for a head that is itself canonical, but not for one whose twin was committed meanwhile.

**Test.** `a fork is of the node's own branch, though a reorg lands during the call`, in `reorgs.test.ts`.

**Cost.** One more round trip for a block below the head.
