# An archive that mended a squashed block ruined the blocks behind it

**Found by** an independent model tester. The script is `archive-mends-over-the-next-block`, also with `--larger`.

**How it showed.** Two archives had [different bodies](squash-gives-servers-different-layers.md) for block 1, and a bit flipped in one. All 140 reads of blocks 1 to 4 were `corrupt` for good, beside a sound twin. It logged the repair 19,898 times.

**Cause.** The repair wrote any sound body at the old address. A longer one ran over the next block, and with either, later links named the old ordinals. The cached head stayed the old one, so the block was found damaged again.

**Fix.** A block is written in place only if it ends where the next begins, and has the layout of the head that is there. Each peer's body is tried. If none fits, the span is made again beside the old one, from its own sound blocks and the peers', each hashed to its roots. It then takes the old one's place. A backup repairs nothing in place: it only appends, with links of its own.

For a span that an earlier release has mended so, a read checks the node behind each link into another layer, and the scrub and `verify` check that each layer begins where its parent's ends. Either leads to the same repair. Blocks that were appended since may have inherited a link to the base, which no read can tell from a right one. So the first start after the upgrade makes that check too, and no block behind a gap or an overlap is read until the span has been made again.

**Cost.** That repair needs room for the span twice, and hashes all of it. Without the room the block stays `corrupt`, and the status says why. A read of an old block has up to one more record a level, fetched beside the link. Neither was timed.

**Format.** A span's manifest has one more word, which says that this check has been made. Earlier releases pass over it. Without it a start reads the head of every block, as it does after a copy of the state.

**What stands.** Two bodies of the same length with other groups leave no gap. A read through a wrong link is then an error, but an inherited one is found only by `verify`. That takes two servers that each kept other groups to spare, and as many.

**Tests.** The two of archives in the store's `faults::unequal_layers`.
