# A holder that copied from a follower with a whole base could not read

**Found by** an independent model tester of the fix of [copy-from-archive-cannot-read](copy-from-archive-cannot-read.md).

**How it showed.** An archive was ended, and so was an idle follower with a whole base, which had folded past a pin. A holder copied the state from it, said that it was ready, and failed every read of another's part until the pin ended.

**Cause.** Only archives were passed over as donors. But any whole base folds its backlog at a start, before it has heard from the holders.

**Fix.** A server with `[spread]` takes a whole base only from a voter, which is what a growth needs. It then waits for the holders before it is ready.
A voter can be [ahead too](copy-from-restarted-whole-voter.md).

**Test.** `spread::moves::a_holder_copies_a_whole_base_only_from_a_voter` in the store's `faults`.

**Cost.** One more try, 200 ms later. If such a follower had the only sound state, a holder would wait.

**Considered.** Making every spread server wait until each part is served. One that restarted while a part was down could then not serve the others.
