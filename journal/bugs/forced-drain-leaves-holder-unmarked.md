# `admin drain --force` of a holder succeeds and marks nothing

**Found by** an independent model tester, on c0a5318a. **It stands, and has no test in the project.** This is the tester's note.
**Rank 2.** Plain use. A sibling of drain-of-paused-holder-is-forgotten.

**Promise.** OP35: a drain is refused if the chain would halt, "counting those that are draining already"; `--force` only "skips that check".

**What came.** Three holders, three copies. `drain 2 --force` exits 0, and `status` shows nobody draining. A plain `drain 3` then says "Server 3 can be stopped". With both stopped, each extent has one of the two holders that the chain needs. 2 of 2. Without `--force` the second drain is refused.

**Cause (read).** In `commands/admin.rs`, `drain` skips `PrepareStop` under `--force`, and returns at once for a server that only holds. But `PrepareStop` is both the check and the mark.

**Rule.** `--force` skips the check and never the mark; say so if the mark could not be delivered.

**Siblings (not run).** The planner does not know of that stop either, so it may release a surplus copy for that holder's.
