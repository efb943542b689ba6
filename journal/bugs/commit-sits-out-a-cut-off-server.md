# A replayable fork's commit waited 7.5 s on a server that had lost its peers

**Found by** an independent model tester of links. The builder's server lost its large packets just after the block was built. The commit is small, so it arrived, and the server answered every ping. It could not pass the entry on.

**Cause.** A replayable fork left only a silent server. For one that is cut off it had the plain fork's rule, which sits out the server's 5 s of waiting for a leader so that no fork is lost to a short break. A fork that can be rebuilt has no such need.

**Fix.** It asks its server for the tip with the lag that any call allows. If that server refuses and says that it does not serve, while another gives the tip, the others are asked for the verdict. That bars the attempt, as it does after a silence.
The server's status is read again after the other's answer, or the end of a long election would look the same. Rust, Python and TypeScript.

**Tests.** `a_replayable_fork_does_not_sit_out_its_servers_wait_for_a_leader` in `faults/sending_on.rs`, and its twin in `lasting-clients.test.ts`.

**Later,** the commit of a published proposal got the same watch. It goes to the others under the same attempt, so nothing is barred. A plain fork sits out a break for `resume_ms`, if that is under the server's 5 s.
Both have tests beside the first.

**What stands.** By default a plain fork still waits about 6 s, as it does for a dead server. `a_plain_fork_is_given_up_soon_by_default` is expected to fail.
