# A `get` in an outage ended a view, if a `revert` came before it

**Found by** an independent model tester.

**How it showed.** `checkpoint`, `put`, `roots`, `revert`, and a miss that no server answered. Every later call was `fork_not_found`.

**Cause.** A miss sent the queued reverts, in case the fork had to answer it. A change that fails ends the view.

**Fix.** They stay in the client until something needs the fork. A miss that does first asks the fork for its sizes.

**Test.** "so does a read behind a revert…" in `call-rules.txt`.

**Cost.** One more round trip for such a miss. An outage that begins just after that read still ends the view.
