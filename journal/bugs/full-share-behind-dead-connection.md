# A client with a full share lost its forks when its old connection was half open

**Found by** an independent model tester of the core.

**How it showed.** A client had opened forks until it was refused. A relay then ended its connection towards the client only, as a NAT does that has lost its state. All 2,203 forks were lost, and no call got through for 60 s.

**Cause.** The [way back](full-share-keeps-its-client-out.md) into a full share was for an identity's only connection. The dead one still counted, until a ping had gone unanswered.

**Fix.** An identity that has forks or proposals always gets 16 connections and 16 calls (`is_way_back` in `admission/ledger.rs`).

**Test.** `forks_that_fill_a_share_are_resumed_…` in `crates/server/tests/small_server.rs`.

**Cost.** Such an identity can pass its share by 2.5 MiB, and the account its limit by as much for each, until the next review.

**Still so.** One that has 16 connections, dead or alive, gets no other while its share is full.
