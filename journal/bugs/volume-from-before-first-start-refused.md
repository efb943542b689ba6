# A server's own volume, as `found` had left it, was refused

**Found by** an independent model tester of the fix of the volumes.

[The account of six faults in that fix](regressions-of-the-volumes-ties.md) has it.
