# Copying a state from a peer that keeps folding

The layers are still copied as below. The base now comes in [proved pieces](proved-pieces.md), which also replaced the repair of single records.

## Problem

The base has one version and is overwritten in place. A copy of 165 GB takes far longer than a block, and must not hold up the
donor's pruning.

## Options

| Option | Verdict |
|---|---|
| Pin a block on the donor | Stalls its pruning for the whole copy |
| Compare hashes and fetch what differs, until nothing does | By arithmetic, a dozen blocks touch most stripes of 2 billion leaves. It needs a walk down to groups, in a base that moves |
| Sort the key index again on the receiver | A sort of all the keys, for files that are 12% of the bytes |
| **Copy the files as they change, and refold the layers since the start** | Built. The result is the state after a crash in a fold, so recovery and `verify` needed no new case |

The donor keeps folded layers for the borrower as open mappings of deleted files, within a time and a byte limit.

## What went wrong

- A copy that resumed after the donor had dropped a layer returned an error, and only the next call started again. The test that
  cuts power throughout a copy found it. It now starts again at once.
- Layers are copied with their links, which take the base to be folded as far as the donor's was. So the copy folds that far before
  it opens, and refuses a second donor that is behind the first.
- A review found two faults that together could delete every copy of a part. A voter that was still opening its log told a follower
  that it was too far behind, so after a power loss on all servers a follower that lacked one entry discarded its state. And a holder
  that copied the state deleted its parts, whether or not another copy had them. Now only a purged log says so, and the parts stay.
  Keeping the log until the holders have folded was the other cure, but one dead majority of holders would then fill the voters' disks twice.

## Repair

A peer folds at its own pace, so its record may be older or newer than ours. It therefore answers as of our folded block, from its
layers if it is behind, and names its newest started fold; we refuse the record if one of our layers up to that block changes it.

A damaged layer can only be fetched while some peer has not folded it, and peers fold within moments of each other. A fault test
with real processes showed such a layer stopping the folds until the server copied the whole state. One pass of the scrub over a
large base takes hours, so each layer is now also checked 8 blocks before it is due. Rebuilding the layer from a peer's base was
not built: a record that a later block changed is gone there, and the layer would then be served to others with a wrong record.
