# Bursts of publishes locked the servers' connections

**Found by** an independent model tester, with the script `traced/publishes-lock-each-other`. With over 64 publishes under way on each server, 200 to 578 of 600 failed after 5 s.

**Cause.** A connection has 64 places for requests that wait. Each `KeepProposal` waited for a `FindProposal` on the opposite connection, whose places were all taken by `KeepProposal` too.

**Fix.** A store has at most 24 `KeepProposal` and 24 `Announce` under way to one peer, and the rest wait at the caller, within their deadline. By reading, `PinBases` and `FindProposal` call no peer. A request that its caller has given up still holds its place at the peer until it ends.

**Test.** `bursts_of_proposals_to_keep_leave_places_…` in the store's `nested_calls.rs`, with a model of the two connections.
