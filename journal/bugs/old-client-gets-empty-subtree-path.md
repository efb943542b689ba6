# A client of 0.4.0 got an empty subtree path

**Found by** two independent model testers (`old-client-gets-empty-subtree-path`, `old-client-gets-empty-path`). Rank 1.

**How it showed.** A script of 0.4.0 made a batch insert that was not aligned. Its own release gave Aztec's path, and a newer server gave none, with no error.

**Cause.** Release 0.5.0 added `Insert.unchecked`, and made its absence mean the new behaviour.

**Fix.** The absence now has two meanings in released clients, and a server cannot tell which one calls. So the field is `optional`, today's clients always set it, and a batch without it is refused just where the two meanings differ. The refusal comes before any change.

**Not chosen.** To give the absence its first meaning again: a client of 0.5.0 would get a path that proves nothing, which is the bug that the field was added for.

**Test.** `misread_input::a_batch_that_is_not_aligned_must_say_whether_it_is_unchecked`.

**Cost.** A client of 0.5.0 that makes such batches must be upgraded. Today's clients cannot send a batch to a server of 0.4.0 or earlier, which refuses the field.
