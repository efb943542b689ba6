# A published proposal could have no spare copy

This is also the account of [published-proposal-lost](published-proposal-lost.md) and [repeated-publish-not-copied](repeated-publish-not-copied.md).

**Found by** two independent model testers, of the store and of the Rust client.

**How it showed.** A proposal was lost with its server in three ways: the next two ids were dead followers, the server died just after the call had returned, or the first call had been cancelled and its repeat made no copies.

**Cause.** The server asked two fixed peers, once, in the background, ignored their answers, and did so only in the call that found the proposal still secret.

**Fix.** Every publish goes through the peers until two have said yes, and returns only then (`store/spare_copies.rs`). A peer that fails is replaced at once, and silent ones after half a second. The asking is a task of its own, so a cancelled call does not stop it.

**When two cannot be had.** With three servers and one dead, there is only one other. To fail then would stop every builder for a fault that the cluster is meant to bear, so one copy will do once all peers have been asked. With none the call is `outcome_unknown`, and
says that the proposal is published and to publish it again. Returning the number of copies was the other choice; it would change the call's type in both clients, and most callers would ignore it.

**Tests.** `server`, `spare_copies`: `a_proposal_has_its_spare_copies_on_live_servers_once_its_publish_has_returned` and `a_publish_that_made_no_copy_says_so_and_its_repeat_makes_them`.

**Cost.** `publish_proposal` takes as long as the proof and two peers' run of the block, where it returned before those. With a frozen server among three it takes half a second more. A cluster of one voter whose followers are all down cannot publish without an error.
