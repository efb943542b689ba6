# A removed voter that was left running held back every fold

**Found by** a model reading the rules of folding.

**How it showed.** After `admin remove` of a running voter of a spread base, the others did not fold. By the rules that lasts for `pin_deadline_ms` plus `lease_ms`, 11 minutes.

**Cause.** It gets no more blocks, but went on reporting its last permit, and every report counted.

**Fix.** Holders leave out the voters that the log has removed. Leaving out all that are no members would not do: a server that joins needs its permit before it is listed.

**Test.** `a_removed_voter_that_is_left_running_holds_back_no_fold` in the command line's `spread.rs`.

**Cost.** Forks on a removed voter lose their pins once their blocks leave the window. A voter that is added again under its old id has no say until it begins to catch up.
