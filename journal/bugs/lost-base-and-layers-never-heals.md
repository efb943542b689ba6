# A server that had lost `base/` and `layers/` never healed

**Found by** an independent model tester of the fix of the volumes.

[The account of six faults in that fix](regressions-of-the-volumes-ties.md) has it.
