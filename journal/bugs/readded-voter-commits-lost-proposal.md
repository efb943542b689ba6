# A proposal that was called lost was committed once its voter was added again

It stands, with no test and no fix tried.

**Found by** an independent model tester of [the fixes for lost proposals](published-called-lost.md).

**How it shows.** A voter is added, and a builder publishes a proposal there and keeps it past the lease of its spare copies. The voter is removed, and goes on running. A commit of the proposal elsewhere is `fork_not_found`. After `add-voter`, the same commit makes a block.

**Cause.** The search for a proposal does not ask a removed server that no config lists, so it finds the proposal nowhere and logs nothing. The leader refuses that server's commits only while it is no member.

**A way to fix it.** A server could drop its uncommitted proposals when it learns that it was removed, and before it joins again.
