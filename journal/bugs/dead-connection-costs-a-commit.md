# One silently dropped connection failed a commit

**Found by** an independent model tester. Rank 3.

**How it showed.** A firewall dropped the connection by which a voter sent commits to the leader. The next commit gave `outcome_unknown` after 10 s.

**Cause.** Only HTTP/2's keep-alive watched that connection, and it took 25 s.

**Rule.** [A lane that stalls is dialled again](../sick-links.md), and the commit is then offered again.

**Test.** `peer::links::tests::a_lane_whose_bytes_are_not_taken_is_given_up`. The tester's script needs network namespaces, so it is not in CI.
