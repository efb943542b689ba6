# A lost view went on answering what needs no server

**Found by** two independent model testers, in their records of Python views. It broke FK7.

**How it showed.** After a view had said `fork_not_found`, its `keep` said `no_checkpoint`. The same held in Rust and TypeScript. Such a view also took writes, though it never committed.

**Cause.** Only a failed change ended a view. A loss that a read, a seal or a commit met ended only the fork under it.

**Fix.** A view fails for good once it has told a caller `fork_not_found`. The exception is a commit that may have won, whose repeat must still reach the fork. A publish that was in doubt stays so.

**Test.** The four cases "a view that has told … of its loss answers nothing by itself" in `call-rules.txt`, which all three clients run. TypeScript's "a view whose fork is lost gives no branch…" wrote to such a view, and expected the branch's commit to fail. After the same fault it now expects the write and the branch to be refused.

**Cost.** A lost view no longer reads from its cache, and cannot be branched.
