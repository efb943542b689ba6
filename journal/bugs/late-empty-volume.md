# A server did not stop when an empty volume was mounted above its directory

**Found by** an independent model tester of the fix of the volumes.

[The account of six faults in that fix](regressions-of-the-volumes-ties.md) has it.
