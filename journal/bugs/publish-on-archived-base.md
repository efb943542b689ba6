# A publish on an archived base was `outcome_unknown` at every repeat

**Found by** an independent model tester of the clients.

[The account of a publish on a pruned base](publish-on-pruned-base.md) has it.
