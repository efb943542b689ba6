# A test of a full share lost its proposals before it saw a refusal

**Found by** one failure of `small_server::a_committer_whose_share_is_full_…`: "no publish was refused", after 90.6 s.

**Cause.** The test was wrong. Its client repeated each `overloaded` call for 30 s. Usually a write ended the filling of the share, and that fails at once. When the opening of a fork ended it instead, that took 30 s, and the refused publish would have taken 30 more.
The proposals' leases of 60 s ran out first. Every publish then failed as `fork_not_found`, which the test ignored.

**How we knew.** With forks opened until one is refused, it fails in the same way after 90.8 s.

**A wrong guess.** d8018731 supposed that too few proposals had been sealed. The forced run had 15.

**Fix.** The refused calls come from a client that repeats nothing. The refusal must be the publish's own, and any other error fails the test. Its neighbour for pipelines does the same. Each takes about a second instead of 30.
