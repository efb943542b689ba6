# `init --keep-authority` did not ask a surviving follower

**Found by** an independent model tester, beside [a related bug](late-revocation-is-not-restored.md), whose file has more.

**How it showed.** A client committed on the new cluster, though a running follower knew of its revocation.

**Cause.** The question used a client's config, which lists only voters.

**Fix.** It goes to every fork server in the old directory.

**Test.** `a_kept_authority_learns_the_revocations_of_an_old_server_that_still_runs`.

**Cost.** More dead hosts to wait a moment for.
