# `found` on a follower cut it off from its cluster

**Found by** an independent model tester of the tools.

**How it showed.** A second `found` on a stopped follower exited 0, and overwrote its log position and founding digest. Its peers refused it from then on. With
one copy of a spread base, its parts were out of reach.

**Cause.** A founded server was known only by `raft/`, which followers lack. Any other store was stamped, as a restored one must be.

**Fix.** `found` refuses a directory with a server's marker, of any cluster. Followers of earlier releases have none, so it also refuses a stamp of this
cluster's name that is past the founding entry. `deploy/load-test serve` had the same habit, and founded whenever the data was missing: founding is a step of
its own there.

**Test.** `forkwood/tests/cli/directories.rs`: `a_follower_is_not_founded_again`.

**Cost.** A backup cannot be founded under its own cluster's name, which the manual already ruled out. Nothing tells it from a follower of 0.2.0.
