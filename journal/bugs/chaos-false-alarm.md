# `forkwood chaos` reported a broken promise on a sound run

**Found by** an independent model reviewer of release 0.2.0.

**How it showed.** With a spread base and archives, and no fault, it said that nothing explains a fork's `fork_not_found`.

**Cause.** The harness gives the archives pins of 2 s and the other servers 4 s, and told the checker only the first server's.

**Fix.** The note of calm lists each server whose deadline differs, and a fork is judged by that of its own server. The least deadline for all would have excused more than before.

**Test.** The chaos crate's `checker.rs`: `a_pin_ends_by_the_deadline_of_its_own_server`.

**A second cause.** With this fixed the script still failed now and then, on a true breach: [refused-commit-keeps-its-attempt](refused-commit-keeps-its-attempt.md).

**Cost.** None. Older histories are read as before.
