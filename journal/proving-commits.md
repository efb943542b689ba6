# Proving a commit

## Problem

One lost 4 KiB write on one follower made all three voters accept a nullifier twice. A checksum shows that a record was once
written, not that it is the newest, and every other server took the layer of the fork's server on its checksums alone. The layer
also gave fresh checksums to neighbours that were read a second time, so damage that no fork had touched could spread too.

## What a fork takes from its base

Only two things: the old versions of the leaves that it changes, and the siblings of their paths. A step is linked to a leaf only
if that leaf's own key and link make it the low leaf, so the key indexes need no proof. If those leaves and siblings hash to the
base's root, the new root is the right one.

The hard part is that they must be *the very bytes that were used*. A record can be stale when the fork reads it and repaired when the
proof does.

| Design | Cost | Verdict |
|---|---|---|
| Copy every leaf and sibling into the trail as it is read | On paper: 15 MB more for each of 30 builders, of which 29 lose | No |
| Read them again, and hash both the old and the new root from that | On paper: 0.73 million hashes for a default block | No: the fork has the new hashes already |
| Have a second server check the layer against its own parent | A round trip and a proof on the commit's path, and nothing for an embedded store | No |
| **Read them again, hash the old root, and compare with what the trail used** | On paper: 0.44 million hashes, and 8 bytes a node | Kept |

The comparison needs no copies. A `Link` change and the `Add` after it spell out the low leaf as it was taken to be, and an `Update`
all of it but the value, which is overwritten and so does not matter. Each overlay node has a 64-bit fingerprint of the siblings
that went into its run. A later branch may cut a run short, but the siblings above the cut are then on or beside a changed path, so
the proof has their old values too, and one fingerprint for the whole run is enough. The fingerprint guards against disks, which do not
choose their errors.

The proof hashes whole groups from their leaves' contents, and the layer is built from those same leaves.

**Wrong guess:** that this would take 0.3 s of CPU, like a block's own roots. Hashing every neighbour from its contents adds half as many
hashes again, and with the reading and the layer a default block took 0.56 to 1.06 s on a busy machine where building it took 1.0 s. On a quiet one without IFMA
it took 2.1 to 2.7 s, against 2.3 to 2.8 s. Every server pays that once a slot, so five servers add about four builders to a slot's thirty. Those
figures include hashing the changed leaves a second time for the layer, on paper a seventh of the work. They now come from the overlay.

## Making it cheaper

A proof is about 415,000 hashes in full lanes, so only fewer hashes or fewer proofs help.

| Idea | Verdict |
|---|---|
| **Only the origin proves, with a whole base** | Kept: one proof a slot in place of one for each server ([publishing.md](publishing.md#what-is-sent)) |
| **Build, link and write the layer beside the proof** | Kept. That work uses a core for each tree, and ran after the proof. A failed proof drops the file |
| **Check the fingerprints on all cores, and cut narrow rows into more jobs** | Kept with the row above, and not measured apart |
| Old and new roots in one pass | The fork has the new hashes already, and both fill their lanes |
| Prove while the fork is built | 29 of 30 builders lose, and would each pay for it |
| Take the unchanged neighbours' stored hashes as siblings | On paper 23% fewer hashes. But their contents go into the layer, and only a 32-bit checksum would then tie those to the root |
| Skip the proof when a second server's disk gives the same digest | Two disks that were copied from one donor can be wrong alike |

The second and third rows together, with any other change between `4e6e3b3` and `2dfcd60`, took the commit of an unpublished default block from 214 to 382 ms down to 90 to 98 ms. That is three runs of seven blocks each,
on three voters with 6 million leaves on a quiet 32-core machine without IFMA. The CPU is the same. Version 0.1.0, which proves nothing, took about 41 ms on such a machine.

Two more ways to shorten an unpublished commit were built, and neither was committed. The times are of the proof and the layer of a default block, from the `builders` example's job `commit`: embedded,
8 million leaves, 8 cores of a busy Zen 5. Each is the median of a run of 7 or 9 blocks.

| | ms |
|---|---|
| As it is | 77; 76; 81 |
| Subtrees hashed from leaf to top in one job, with no wait at each level | 86; 95; 92 |
| That, with the layer's steps ahead of the proof's jobs in the queue | 83; 123; 76 |
| As it is, in later runs | 79; 78; 136 |
| Only the order, in turn with those | 118; 86; 115 |

The work is 530 ms of CPU, so 8 cores need 66 ms whatever the order. The slow runs waited for fresh pages. Neither idea was measured on more cores, where the layer's chain of steps is the longer one.
On paper, trusting the upper levels from memory saves 9% of the hashes. Starting the proof when a committer asks for roots gains nothing if the commit follows at once, and 29 builders would pay for it.

## Other servers

The log entry carries a 128-bit digest of the layer's records, key lists included. A layer is the same bytes on every server, so a
pulled one is checked by one pass of xxh3. One that is adopted from a validator's fork reads its neighbours from that server's own
disk, and the same digest checks those. Equal roots alone would not: they say nothing of the neighbours' bytes, or of a group that is
left out because a stale read made it look unchanged.

The digest only saves work. If it is missing, as in a log of format 1, or differs, the server proves the block itself. So a later
change to the layer's format cannot make an old log entry unusable. It rides in front of the steps because a new field would have
changed how every stored entry is decoded.

## When a proof fails

All forks of that block on that server are lost, and not only those on the same branch: any of them may have read the same page, and
telling which would need the copies that were avoided. The trail and the cache of low levels are dropped, and the store is told which
groups' paths to examine.

With the proof and before pages had ages, the three scripts that had put a double spend, a wrong root and an old balance on every
voter each ended with `fork_not_found` at the commit and an untouched chain. Two still showed wrong *reads* on the damaged server,
which no proof of a commit can stop.
