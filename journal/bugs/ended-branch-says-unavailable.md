# A branch that had ended said `unavailable` ever after

**Found by** an independent model tester's check of clients' histories, in Python.

**How it showed.** A branch first needed its fork during an outage. Every later call said `unavailable`, also once the servers were back, though that code tells a program to try later.

**Cause.** A branch whose fork does not open is ended, and kept the opening's own error, in all three clients.

**Rule.** Such a branch says `fork_not_found`, as a view does whose writes no server takes.

**Option not chosen.** To fail that call alone, and leave the branch without a fork. That is one more way to recover, and Rust and Python have `retry_timeout` for riding out an outage.

**Test.** "a branch that no server gives a fork says that it is lost" in `crates/client/tests/call-rules.txt`.
