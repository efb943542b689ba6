# A replayable fork that had matched could not be rebuilt

**How it showed.** A caller's own `Op::Match` succeeded on a `ReplayableFork`. After its server's restart, the rebuild was `corrupt`.

**Cause.** The record kept the digests, which only a server with the publication can follow.

**Fix.** Such a match always misses, and every caller must send the writes after a miss. The fork takes it as a hint, and names those writes by digests itself, as it does for a view. So the upload is still saved.
To fetch the steps from the server instead would cost the download that the match is there to spare.

**Cost.** One more round trip than a match on a plain fork.

**Test.** `server::digests::a_replayable_fork_asks_for_the_writes_of_a_match_…`.
