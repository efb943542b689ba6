# A restored cluster had no holds

**Found by** an independent model tester, from reading.

**How it showed.** After a restore, a reorg dropped the block of a node that was stopped. Every node must restart for the new name, so the first to return could do that to all.

**Cause.** A founding began with no holds, on purpose, since some may be of nodes that are gone.

**Fix.** It keeps those of the restored state. Holding too much costs only a wait.

**Test.** `the hold of a node that is stopped outlasts a restore`, on both connectors.

**Cost.** The hold of an adapter without a name, or of an identity that is not issued again, lasts until it is final or an operator rewinds. Holds that the backup lacks are lost with its last blocks.
