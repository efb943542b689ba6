# The connectors took calls that Aztec refuses

**Found by** independent model testers of the connectors and of the TypeScript client.

**How it showed.** The socket accepted `FinalizeBlocks(0)`. The adapter accepted an unwind to its head, a repeated `removeHistoricalBlocks` and `appendLeaves` on an indexed tree, and gave 0 as the oldest block after an unwind to 0. Putting the same calls to Aztec's own programs showed two more: the adapter took `setFinalized(0)`, and the socket took block 2^32 - 1, which elsewhere means the newest, as an order to finalize its tip.

**Cause.** The comparisons with Aztec sent only what a node sends.

**Fix.** All of these are answered as Aztec does. Two differences stay, and are in the docs. For a revision that names a fork and a block, Aztec's server mixes the two, and finds an index past the size that it gives for the same revision; the socket reads the block. And an imported cluster has no record of which block added an imported leaf, so it says `block_pruned` and does not guess.

**Test.** `neither block 0 nor one above the tip is finalized` in `nodes.test.mjs`. In `same-as-aztec.test.ts`: `an unwind to genesis keeps the oldest block, and block 0 is not finalized`, `historical blocks that are removed are refused` and `an indexed tree is not appended to`.

**Cost.** A program that relied on one of those calls gets `invalid_argument`.
