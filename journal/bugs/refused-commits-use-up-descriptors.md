# Repeating a refused commit used up a server's descriptors

Found by an independent model tester of the limits. It has the cause, the fix and the test of [refused-commits-keep-layers](refused-commits-keep-layers.md).
The [bound on staged files](published-proposals-use-up-descriptors.md) covers commits that differ.
