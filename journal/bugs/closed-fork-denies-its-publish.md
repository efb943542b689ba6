# Python denies a publish that has happened, once the error has left `with`

**Found by** an independent model tester, on c0a5318a. **It stands, and has no test in the project.** This is the tester's note.

Rank 3. One server's crash. calls.md: "a repeat on a lost fork says the same"; clients.md: "A lost fork's publish never gets a verdict"; PY2.

A fork's publish lands, and its server dies before the answer arrives. The `OutcomeUnknownError` leaves the `with` block, and its handler makes the same call again. That says `fork_not_found`, though another identity has fetched the witness with the block's writes. 2 of 2. With the handler inside `with` (`--control`) it says `outcome_unknown`.

**Cause (read).** `Remains` in `crates/python/src/open.rs` keeps only the commits' fate. `publish` goes through `Open::with`, which gives "it was closed". TypeScript keeps the doubt after `close` (read).

**Rule.** A closed object keeps every doubt that it had.

**Siblings.** `View.publish` and `ReplayableFork.publish` have the same code. It crosses `closed-fork-denies-its-block` with `repeated-publish-denies-itself`.
