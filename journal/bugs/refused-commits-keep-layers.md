# Asking again to commit a proposal piled up layers and open files

**Found by** an independent model tester of the limits.

**How it showed.** A loop of `CommitProposal` for a child whose parent was uncommitted took a server past `memory_bytes`. A loop of refused commits
of a proposal on the tip used up its descriptors.

**Cause.** Each call proves the proposal on a new fork, and every proof's layer was kept for 12 s, with its staged file.

**Fix.** When a proof ends, `Drafts::keep_once` drops its layer if another proved draft has the same base, roots and digest. The proof itself is not
skipped, since it also vouches for the fork's own trail. Drafts of different blocks are still charged to no client.

**Test.** `a_repeated_commit_of_a_proposal_keeps_one_layer` in `crates/store/tests/leftovers.rs`.

**Cost.** None.
