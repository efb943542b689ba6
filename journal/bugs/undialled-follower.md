# A removal left the key of a follower that no leader could dial

**Found by** an independent model tester. Rank 1, and also in 0.5.0.

**How it showed.** A follower only dialled out, and its certificate was called `db-2`. Its removal revoked `node-2`, and it went on getting blocks.

**Cause.** Names were learned only by dialling, and otherwise guessed.

**Rule.** A follower logs its own name if the log has another: before it is listed or ready, and within a second of a renewal. A first version did so only on that timer, and a tester removed one within the second.

**What needs a step.** Such a follower of an earlier release has no logged name and cannot be pinned, so an upgraded cluster refuses it. The changelog says to renew its certificate.

**A second find.** The first list of pins left out every server whose name was revoked. But up to 0.4.0 that name is a guess, so a member that had been given a new name, with the old one revoked, was shut out. Members are now always listed.

**Tests.** `a_removal_ends_the_key_of_a_follower_that_no_leader_can_dial` and `a_member_is_pinned_though_the_name_that_it_once_had_is_revoked`, in `cli::nameless_certificates`.
