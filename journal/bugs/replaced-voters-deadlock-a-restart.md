# After a power cut, a holder and a later voter waited for each other

**Found by** an independent model tester. Rank 2. No release had it: it came with the first fix of [restarted-holder-serves-revoked-server](restarted-holder-serves-revoked-server.md).

**How it showed.** All the voters in a holder's config had been replaced. After a power cut the leader needed leaves to apply its log, and the holder refused them for good.

**Cause.** The holder knew nobody to ask, and waited for a hail. The leader hails those that its briefings call silent, and it briefs nobody while it is stuck in an entry.

**Rule.** Each second, a voter that is not current, or is still in the entry that it had begun a second before, introduces itself to every holder and follower in its state (`roles/admission.rs`). That gives the receiver someone to ask, and admits nobody.

**Not chosen.**

| Rule | Why not |
|---|---|
| The holder saves the voters in its stamp | They may be replaced while it is down |
| The leader hails every holder | A voter may need leaves when there is no leader |
| Every stuck voter hails | A hail also redirects the holder's heartbeats, here to a server that cannot pass them on |

**Test.** `cli::retired_keys::starts::a_holder_whose_voters_were_all_replaced_serves_a_voter_that_needs_leaves_to_catch_up` failed before.
