# An unpublished proposal was called lost, and then became a block

**Found by** an independent model tester, with the script `secret-proposal-lands-after-lost`.

**How it showed.** The link between a builder and the server that had sealed its proposal dropped packets for 7 s. The builder's commit was `fork_not_found`. After the cut the same call made a block, and so did a commit that the link had held up.

**Cause.** After `resume_ms` the client passed on another server's word. That server learned that the proposal was a secret, but not whose. So it treated the maker as a stranger, and [gave up](lost-proposal-lands.md) a stand-in id.

**Fix.** A server tells its peers who made a secret, and the maker's commit elsewhere is `unavailable` while the home has it. Neither client changed.
The same mistake was in two more places, where the home had dropped its copy before or during the commit and said so without the log. Both now have the proposal given up first.

**Tests.** `a_makers_commit_of_a_secret_…` in the store's `model/lost_proposals.rs`, `a_maker_that_is_cut_off_…` in the server's `proposals.rs`, and "a commit that cannot reach its unpublished proposal…" in TypeScript. A copy that is dropped during the commit's proof has no test.

**Considered.** Giving up the real id for its maker. A client asks other servers after the briefest silence of the home, so one reset connection would end a healthy proposal and its fork.

**Still so.** Another identity's commit of an unpublished proposal gets the `fork_not_found` of an unknown id, and ends nothing. Any other answer would show the secret, or let a stranger end it.
