# Publications and left-over layers counted against no client

**Found by** reading, during the fix of [copied-proposals-uncounted](copied-proposals-uncounted.md).

**How it showed.** One committer's publications could pass its share on every server. When they filled the account, the identity with the most forks or connections gave way in its place.
The layer of a commit that was refused without moving the tip stayed for 12 s, and was in no count at all.

**Cause.** The account knew only forks and leases.

**Fix.** The store lists this work with its committer (`store/kept.rs`). Each round of the account drops as much of it as takes its identity past its share. When the account is full, and the identity that holds the most with this work has any, that goes before anything is refused or evicted.
A layer counts from a second after its proof, since a commit has memory of its own for it.

**Test.** `publications_and_the_layers_…` and `publications_that_fill_the_account_…` in the server's `admission/reclaim.rs`.

**Cost.** A builder near its share loses publications early, which slows its validators and its commit. It changes no answer.

**Rejected.** Adding the bytes to the identity's changes. A fork that grew would then have ended for the sake of work that only saves time.
