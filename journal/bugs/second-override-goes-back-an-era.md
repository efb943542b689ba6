# A second override went back to the era of the first

**Found by** an independent model tester of the core.

**How it showed.** A lone voter lost its log twice, and was overridden twice. The second time its store was a block old, and the next block got the lost one's number. With a sound store, log ids went backwards: the voter never served again, or openraft panicked at each election.

**Cause.** The next era followed from the votes, which were lost with the logs, and from the entry in the voters file, which changes only with the members.

**Fix.** It also follows from each heard store, and the voters file records each era before the voter takes a vote of it, so that a disk from before the first override knows too. Our first version wrote that file even if it had been lost,
which would have hidden the loss after a crash. A lost one now waits for the catch-up.

**Test.** `replica::overrides::an_override_knows_of_the_one_before_by_the_store` and `…_by_the_voters_file`.

**Cost.** One more field in the voters file. If no heard voter has a log, a store or a voters file from after the first override, nothing can show that era.
