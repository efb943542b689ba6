# Testing the store against a model

## Problem

Forks share their work through trails, overlays reuse each other's nodes, and folding overwrites the base in place. A fault in any
of these gives a well-formed wrong answer, and only in some orders of events. The conformance scripts run few forks and never fold.

## Choice

`crates/store/tests/model` keeps each tree as a list of leaves, changes one leaf at a time, and copies whole trees for checkpoints
and blocks. It shares the hash function with the store and nothing else, not even the code that links a genesis. It also restates
the window's rules. Every answer, refusal code and header is compared.

Operations are drawn from seeded generators rather than by `proptest`, because each is aimed at the state that the ones before it
left: keys that the view holds, keys that only another fork wrote, neighbours that share a long prefix, indices around the size. The
price is that a failure is not shrunk. `FORKWOOD_TEST_SEEDS=100..400` runs other seeds.

## Whether it can fail

The store passed at the first run, which says little by itself. So five faults were planted, one at a time, and each was caught:

| Planted fault | Tests that failed, of 12 |
|---|---|
| An overlay takes a node from a later point that is one change too new | 4 |
| A fork follows a trail whose step has the same key but another value | 4 |
| Folding ignores pins | 6 |
| A view sees dropped blocks' keys | 4 |
| A merged branch is offered at the wrong place | 2 |

**Not covered here:** seeded geneses, power cuts and disk faults.
