# An archive whose store was replaced as the manual said did not start

**Found by** an independent model tester of the fix of the volumes.

[The account of six faults in that fix](regressions-of-the-volumes-ties.md) has it.
