# A short break of its links ended a safe stop

**Found by** two independent model testers, with the scripts `stop-gives-up-at-a-short-break` and `short-silence-ends-a-safe-stop`.

**How it showed.** A server that waited for its forks after SIGTERM exited when its peers were silent for 1.8 s or more. The forks were lost.

**Cause.** A failed status call counted as a peer that had gone, and one such round ended the wait. The wait for a voter that catches up had the same mistake.

**Fix.** Both waits go by one rule. A peer has gone if it says that it drains, or its host refuses the connection. A silent one stands by its last answer, or else its last load report, for 8 s.

**Cost.** A server whose last peers vanish without a refusal, as behind a proxy, waits up to 8 s longer for an idle fork.

**What stands.** A voter without forks that has itself lost the leader no longer stays for one that catches up, as before.

**Tests.** In `cli`, `stopping::a_short_silence_of_all_its_peers_does_not_end_the_wait_for_a_fork` and `it_does_so_through_a_short_silence_of_that_voter`.
