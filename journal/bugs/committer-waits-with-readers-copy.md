# A committer's copy of a proposal waited for a reader's memory

**Found by** an independent model tester of the clients, from reading.

**How it showed.** In a test of the store: a reader without memory named a published proposal, and a committer who named it next waited as long. A publish's spare copy could miss its 5 s that way.

**Cause.** All who needed a proposal shared one fetch, which waits up to 10 s for the memory of whoever began it.

**Fix.** A committer joins only a committer's fetch. A reader joins either.

**Test.** `a_committers_copy_does_not_wait_with_a_reader_that_has_no_memory` in the store's `proposal_rules.rs`.

**Cost.** If a reader comes first, the steps can be run twice. One copy is kept.
