# A holder of 0.2.0 with a full disk did not start

**Found by** an independent model tester of the fix of the volumes.

[The account of six faults in that fix](regressions-of-the-volumes-ties.md) has it.
