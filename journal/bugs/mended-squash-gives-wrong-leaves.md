# A server that mended a squashed block's layer gave wrong leaves

**Found by** an independent model tester. The script is `mended-squash-gives-wrong-leaves`, also with `--mirror`.

**How it showed.** Servers had [different bodies](squash-gives-servers-different-layers.md) for a block. One started with a flipped bit in that layer's head, and fetched a peer's. It was then ready, and gave the genesis's value for 35 of 35 slots at the next block, with no error. A restart did not heal it.

**Cause.** A link names a node by its ordinal, and its checksum says nothing of the body that it counts in. The repair linked later layers again only if their checksums failed. A link to a wrong node leads on to that node's children, and so most often to the folded state. A new layer copies such children into its own links.

**Fix.** [The decision](../links-that-are-astray.md) has the options.

- A repair works each layer's links out and compares them, where it used to check their checksums (`layer/relink.rs`). So does `verify`.
- Every start does the same for the maps, which alone can differ, and mends them in place. That heals what an earlier release has left.
- A read that follows a link into another layer checks the node there against its position.
- A running server takes only a body with the same layout. It used to compare lengths.

**What stands.** If no peer has that layout, a running server still copies the state, and a mirror must be started afresh. That takes a block that an earlier release squashed, and is still in the window.

**Tests.** The first three of `faults::unequal_layers` in the store.
