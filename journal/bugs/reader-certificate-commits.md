# A resumed fork kept the certificate that had opened it

This is also the account of [renewed-fork-cannot-commit](renewed-fork-cannot-commit.md).

**Found by** an independent model tester of access and limits.

**How it showed.** A reader's certificate with a committer's name resumed that one's fork, and committed it. And a fork that was resumed under a renewed certificate could not commit once the old one had expired.

**Cause.** A resume was matched by name, and handed the session a stream but no identity.

**Fix.** The signal carries the identity, and the session uses that from then on. That alone would stop the reader's commit, but not its writes into a fork that the committer then commits, nor its `publish`. A fork's trails are also shared or secret by the role that opened it.
So a resume, or a close, from the other side of "may commit" is `permission_denied`, and leaves the fork alone.

**Tests.** `server`: `resume::a_reader_cannot_resume_the_fork_of_a_committer_of_its_name` and `own_authority::a_fork_that_is_resumed_under_a_renewed_certificate_commits_after_the_old_ones_end`.

**Still so.** A fork whose connection outlives its certificate is refused a commit in the 5 s before the server ends that connection. The fork stays usable.

**Cost.** None.
