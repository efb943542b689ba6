# A socket node whose blocks an override lost never syncs again (open)

**Found by** an independent model tester of the clients' fixes.

**How it showed.** Its error names `FORKWOOD_WITNESS_OF` with a lost block, and that restart exits with "it is of another chain". The adapter goes on by itself.

**Cause.** From reading: `find_or_commit` searches from a lost number, and `load` takes a lost tip for another chain.

**Fix.** None has been tried, and it has no test.
