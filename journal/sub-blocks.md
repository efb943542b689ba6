# Sub-blocks add up to one block

## The problem

A study of a rollup's work had a builder 80 ms away show twenty sub-blocks of 400 transactions, one every 200 ms. Sealing each made twenty blocks, which took 2.3 s to
commit and left 13 slots in the window. Publishing one fork after each made one block, but fell 10.7 s behind, for 35 s of CPU, since every publication began again
at the base. The target: wallets read each sub-block within 300 ms, and the block is committed within 0.5 s of the last.

## Where a squashed block's layer comes from

Only the last option was built. The others were judged by the work that they must do after the last sub-block.

| Option | After the last sub-block |
|---|---|
| Take all the steps again on the base | Every look-up and hash, and the proof: a whole block's work on every server |
| Graft the sub-blocks' overlays into one, and prove that as a fork | No new hash, but the whole multiproof is read and hashed, from the holders on a spread base |
| **Merge the sub-blocks' layers** | Copies and checksums only. Each was proved against its parent's roots, so the merge follows from the base's |

A layer must be the same bytes however a server came by it, and "the last writer wins" does not give that in two cases:

- **A slot that is written back** to its old value is in both sub-blocks' layers, and not in one fork's. Asking the base would take a disk's word, and a round to the
  holders. So a map's body keeps its groups' old leaf hashes in memory, 128 bytes a group, from the bytes that were proved. A short xxh3 of them was turned down, since a
  writer chooses the values and could search for a collision.
- **A group of padding** is in a layer only if it has the first new position. Each sub-block has such a group, and the merge keeps the first.

The steps are joined in the same spirit: equal steps always give equal runs. Tests compare a squash's digest and steps with one fork's, on drawn trees and writes.
Other servers merge their own layers of the sub-blocks while the entry is replicated, and pull the layer if the digest differs. In the runs below none pulled.

## Ancestry in log order

The entry lists the absorbed ids, and the chain keeps them for good. Without that, a rewind would let an absorbed proposal commit after all.

An ancestor can be committed while the squash is on its way, and the entry's steps then have too much.

| Option | Why not |
|---|---|
| `stale_base` | Untrue, since the same call would now win. Every client would need a retry |
| Log each sub-block's steps apart, and cut at apply | The proved digest is of the whole merge |
| **The entry does nothing and records no verdict. Its server offers the rest under the same attempt** | Chosen. Such an entry is like a lost one, and each repeat has fewer ancestors |

## Publishing a fork again

Sealing in secret at each `publish` would have reused all of the above, but validators fork the base and would have had nothing to follow. So a publication now
*extends* its publisher's last one if its changes start with that one's. A comparison finds that, so the fork keeps no state for it and a revert needs no rule.
A server that has the earlier one fetches the new steps, goes on from its hashed end, and adds the new groups' multiproof to its partial tree. The joined steps may
go into its log, so they come with a checksum of the whole. Each server still makes and stages the whole layer each time, which is the square that is left.

An extension keeps the run before it alive. A fork that is published faster than it is run would thus queue without end, so at most six runs are waited for.

## Figures

`cargo run --release --example sub_blocks -- client.toml WAY 2`, on three local voters with 2 million leaves, 80 ms away. Three or four runs of two blocks each,
the two ways of `again` alternately. The new build had no LTO and the old one had. **The 32 cores were at a load of 80 to 185 from other work,** so the times are only
good for comparing rows.

| Way | Blocks | Servers' CPU | Between servers | Committed after the last, by run |
|---|---|---|---|---|
| `again`, before | 1 | 24.5 to 27.1 s | 32.5 MB | 9.3 to 16.5 s |
| `again` | 1 | 9.2 to 11.1 s | 3.2 MB | 1.3 to 4.6 s |
| `each` | 20 | 6.6 to 7.3 s | 6.7 MB | 3.7 to 4.2 s |
| `squash` | 1 | 5.7 to 6.6 s | 7.0 to 7.8 MB | 1.2 to 4.5 s |

Half of a squash's bytes are its log entry, which is not abridged, since no one publication has its steps.

## The target was missed, and not only for the load

With `squash`, a wallet had its answer after 0.7 to 1.7 s (each run's median). Sub-blocks of 10 transactions take almost no CPU, and show the round trips alone:

| Sealed | Published | Read by a wallet 80 ms away | Committed after the last |
|---|---|---|---|
| 170 ms | 267 ms | 351 ms | 461 ms |

A later run on a quiet machine, with 400 transactions, gave nearly the same: 178, 274, 357 and 513 ms. So the one round trip below is all that stands between it and both targets.

The wrong guess was that a write and its seal share a round trip, which would put the floor at 160 ms to publish and 240 ms for a wallet's answer. The Rust client
held a seal until the writes before it were answered, and the next write until the seal was. So a sub-block kept its fork for 160 ms plus its look-ups and hashing, and
the builder fell behind once those took over 40 ms. The program also waits for the wallets before it commits, which adds 80 ms to the last column.

A seal now goes [right behind its writes](early-seals.md).

## What went wrong on the way

- The witness cache took a name to mean the same bytes for ever. The last id names a sub-block first and the whole block later, so it is now resolved to its block.
- A run took its starting cursor before a failed proof had discarded the trail, so forks on a damaged server could not follow the proved publication. An existing test of
  stale records caught that before it was merged.
- A mirror would have merged whichever proposals an entry listed. They must now lead from the base's roots to the entry's.
