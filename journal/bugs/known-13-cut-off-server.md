# A server that knew it was cut off held a builder for 25 s

**Found by** an independent model tester of hangs, from a known issue. A commit on a follower that had lost its peers gave `outcome_unknown` after 10 s, and the verdict after 15 s more.

**Cause.** The server waits for a leader that it cannot reach. The client turned to the others only after a second wait, or once the tip had moved.

**Fix.** While a commit is unanswered, the client asks its server for the tip. If the server itself refuses after its 5 s, says that it is not ready, and another server gives the tip, the fork is given up and
the others give the verdict. A replayable fork then commits elsewhere.

**Test.** `faults::sending_on::a_commit_on_a_server_that_is_cut_off_gets_its_verdict_from_the_others`.

**Cost.** The verdict takes about 6 s, which is still a slot. A fork that commits on a server which is cut off for 6 to 10 s is lost, where it could have won.

**A wrong first try** took the server's lasting penalty as the sign that another had given the tip. But its answer about its status had just lifted that penalty. The others are now asked by name.

**Considered.** Having a cut-off server refuse a first offer at once. It cannot tell its own isolation from a long election, so it would refuse commits that wait one out today, and the fork would stay on it.
