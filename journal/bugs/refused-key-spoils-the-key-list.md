# A refused key outside the field made its block unverifiable

**Found by** an independent model tester, before any release. It takes plain use, with Poseidon2.

**How it showed.** A transaction under a checkpoint wrote a key of p or more through a Rust or Python view. The write was refused and reverted, and the block was sound. But `keys_read` had that key, so the block's witness was refused as `invalid_argument`, and no verifying validator could vote. For the others, that part of the list failed to load.

**Cause.** Since [a genesis names its hash](../choice-of-hash.md), a `Field` can be any 32 bytes, so such a key reaches the view. A view lists keys from three places, and only two left it out. The third lists whatever was written under an open checkpoint, refused or not.

**Rule.** The one function that all three call leaves out what the hash does not take (`BaseReader::note_needed`). No verifier needs such a key, since it refuses the write without a look at the tree. TypeScript's view never notes the key at all.

**Test.** `verifying_view::a_reverted_write_of_a_key_outside_the_field_leaves_the_block_verifiable` failed before.
