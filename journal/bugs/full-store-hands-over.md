# A leader whose store fills first starts an election that full disks cannot finish

**Found by** an independent model tester of the fixes for full disks.

[The account of full disks and their leader](full-disks-lose-their-leader.md) has it.
