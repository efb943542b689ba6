# A generated client committed the credit of a refused double spend

**Found by** an independent model tester of the Rust client and the protocol.

**How it showed.** A client sent a double spend and its credit, a seal and a commit, all before its first response, so its true `acked` was 0. The spend and the seal were refused, and the commit made a block.

**Cause.** An `acked` of 0 was taken for a client that never sets the field. Such a client was refused once, on the idea that this refusal would tell it. The seal used up that one refusal.

**Fix.** 0 means that no response has been acted on. No seal or commit passes a refusal that `acked` does not cover, and the error says which value would. Making the field `optional`, as the tester suggested, would have kept the guess for clients that leave it out.

**Test.** `server`: `refused_changes::an_acked_of_0_gets_no_seal_or_commit_past_a_refusal`.

**Cost.** A generated client that never sets `acked` cannot commit a fork on which a change was refused.
