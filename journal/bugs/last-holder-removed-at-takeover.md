# A holder could be removed just as it took a part over

**Found by** an independent model tester of the check for a part's last holder.

[The account of the last holder](last-holder-removed.md) has it.
