# A holder's folds never gave way to its reads

**Found by** reading, after a large run in which folding holders were slow over twice as often as others.

**Cause.** A fold keeps 32 pages in the disk's queue beside short requests, and 1,024 otherwise. Only a fork's request counted as one, and a holder has no forks.

**Fix.** A message of queries counts too. [The journal](../holders-and-their-disks.md) has the figures.

**Test.** `faults::extents::rounds::a_holder_that_answers_…` in the store.
