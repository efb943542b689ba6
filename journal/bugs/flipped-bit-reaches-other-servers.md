# A bit that flipped in a publisher's memory reached other servers' forks

**Found by** an independent model tester, by reading. It came with [hashing a block once](../hashing-a-block-once.md), and was in no release.

**How it showed.** A server took a published block's old leaves, siblings, roots and layer on a checksum that was made *after* the sender's hashing. A bit that flipped in between gave a wrong value to a list of keys, wrong paths and roots to validators, or a wrong node to every server's layer. Only the audit found it. A flip *during* the builder's hashing gave a wrong root, which every validator was then told was its own.

**Rule.** A digest is taken before its content is hashed, and whoever takes that content unhashed compares it with the digest. A flip before the digest fails the hashing, and one after it fails the comparison.

| What is taken | Who hashes it | Who compares |
|---|---|---|
| Old leaves | Their share's checker, to the base's root | A server with validators |
| New leaves and the announced root | That checker, from the old siblings to that root | The same server, with the leaves that its own run of the steps gives |
| The layer's records | That checker, which makes them | Every server, with the records that it has sealed. The origin too, whose layer is from the builder's hashing |
| Groups and siblings, for a server that hashes | The origin, to the base's root | That server |

So a block is hashed twice again, but the second time in shares on all servers, and no verdict of the origin's is needed. A server whose comparison fails hashes the block itself, or gets the layer at the commit. An origin whose own check disagrees with its layer loses that base's forks, as after a failed proof.

| Other options | Verdict |
|---|---|
| Receivers hash what they get, as in 0.5.0 | On paper. 400,000 hashes in series on each server, and it leaves the layers of servers without validators open |
| The checkers vouch for digests of what the origin sends | On paper. The verdict would wait for 27 MB to leave the origin |

**What stands.** A flip in a server's own memory can still spoil that server's own answers. A block whose shares are not dealt is [hashed again where it commits](layer-rests-on-one-hashing.md).

**Tests.** The three of `faults::extents::flips` in the store change a byte and give it a sound checksum. All failed before, with a wrong value, a wrong root and a wrong layer. `proof::tests` in `forks` changes each border, the root and some leaves of a claim.
