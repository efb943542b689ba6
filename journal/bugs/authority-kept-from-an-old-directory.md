# A second restore gave servers' names twice

**Found by** an independent model tester.

**How it showed.** A restored cluster was restored again, with `--keep-authority` of the first cluster's directory. The third cluster got the second's ids. So the second's servers were not revoked, and a name that had been revoked kept a new voter out.

**Cause.** `init` knows only the ids in the directory that it is given.

**Fix.** `found` compares the config's revocations with the servers in the restored data, and refuses if a later one is left.

**Test.** `cli::survivors::an_authority_is_not_kept_from_a_directory_that_does_not_know_all_the_old_servers`.

**What stands.** The data does not show a removed follower, a server that never joined, or the servers of another restore of the same cluster.
