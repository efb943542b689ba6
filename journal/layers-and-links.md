# Layers that are the same bytes everywhere

## Problem

A read should walk one path through 256 layers, so nodes need pointers to older layers. A layer should also be the same bytes on
every server, so that any peer can supply it. These conflict: a server that has folded block X no longer knows the pointers inside
X, while a server that a pin holds back still needs them.

## Options

None of the losers was built; each fails on paper.

| Design | Why not |
|---|---|
| Write pointers below the replicated horizon as "base" | A server that has not yet folded that far would read stale records from its base |
| No pointers: search the layers for each sibling | About 22 searches a path |
| Change the tip in place and keep reverse diffs | History reads search up to 256 diffs, and a deep rewind is slow |
| **A canonical body without pointers, plus links that each server derives** | Kept |

Linking walks the parent's links a level at a time beside the new layer's positions. It reads no hashes and no base.

## A layer depends on the state, not on the steps

The plan was to find the fork to adopt by walking the logged steps through the trails. But trails are best-effort: merging
segments can hide a path. Looking up by root and size is simpler and finds any live fork. Two forks can reach one state by
different steps, such as writing a slot's old value back, so groups that end up unchanged are left out of the layer.

No digest of the layer is logged. The proposer would have had to build its layer before proposing, and the replicas theirs
afterwards, one after the other on the commit's path. A pulled layer is checked by its head against the logged roots, and by the
checksum of every record, which the adopting server made. Peers are trusted not to lie; `forkwood verify` rehashes everything.
