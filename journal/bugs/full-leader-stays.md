# A full leader stayed for as long again as all disks had been full

**Found by** an independent model tester of the fixes for full disks.

[The account of full disks and their leader](full-disks-lose-their-leader.md) has it.
