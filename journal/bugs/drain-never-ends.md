# `admin drain` never ended beside a pipelined builder

**Found by** an independent model tester.

**How it showed.** A builder sealed block after block on one view. The drain of its server still waited after 15 leases, and said nothing.

**Cause.** A drain only refused new forks, and the command had no deadline.

**Fix.** Each response of a draining server says so. Before its next call or renewal, a view or replayable fork is then made again elsewhere. It waits while its seal is unpublished, since no other server has that, and while its block is published, since validators wait there.
The command fails 20 s after a lease, and names the owners of the forks that are left. The server stays drained.

**Considered.** The second fork that leaves a sluggish server is made in the background. Each seal cancels it, so a builder of short blocks would never move.

**Test.** "a fork leaves a drained server…" and the next case in `call-rules.txt`, for all three clients; `test_a_drain_gives_up_on_a_fork_that_cannot_move_and_names_its_owner`.

**Cost.** That call waits for the replay. If no other server takes the fork, a call loses up to 0.5 s every 5 s. A record that takes over 2 s to replay moves only after its next seal.
