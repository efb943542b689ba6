# A voter that was down over a revocation gave the revoked server its whole state

**Found by** an independent model tester. Rank 1. It is in 0.5.0 too.

**How it showed.** A follower was removed while voter 3 was down. Voter 3 started while the other voters were down. The follower, with an empty disk, copied the state from it, with blocks that it had never had.

**Cause.** A server that starts must answer its peers, or no majority could form. Only holders asked who the peer was.

**Rule.** [The holder's rule](restarted-holder-serves-revoked-server.md) is every server's (`raft/admission.rs`), and a server with both roles has one admission. It covers all requests to the store, the chain's records and committed entries. A fork server also opens when it becomes current itself.

Three cases could have deadlocked:

| Case | Why it does not |
|---|---|
| An emptied voter must copy before there is a majority | It is served on no more than its own survey needs, and so it is under `admin lost` |
| A voter dies just after the survey, and the donor's majority now needs the emptied one | The donor counts the answers that ended its survey |
| A lone voter must repair its state from a follower, and its log no longer names the voters | Its voters file names them |

**Cost.** While there is no leader, a follower gets no copy, layer or entry from a server that has just started. Those that kept running give them as before.

**Not covered.** Raft's own messages, and the log's tail for a voter whose survey has ended. No unchanged program asks for that once the longest log leaves it out.

**Test.** `cli::retired_keys::starts::a_voter_that_was_down_gives_no_copy_to_a_server_that_was_revoked_meanwhile` failed before.
