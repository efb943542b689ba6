# Steps of the manual put the authority's key on other hosts

**Found by** an independent model that read the manual. Rank 1.

**How it showed.** The load test said to copy all of `init`'s directory to every machine. After that was mended, the page on workloads still said to give `authority/` to each host, and generators may run on servers. A mirror's steps served from the directory that has its authority.

**Cause.** Those steps were written for clusters that are thrown away. `init` itself puts neither that key nor the admin's in any server's directory.

**Fix.** Each step copies only a server's own directory, and `init` and `mirror` say so as they finish.

**Not chosen.** To write the authority outside `--dir`. That directory is the operator's and no server's, and `issue`, `--keep-authority` and users' scripts find the key in it.

**Cost.** A generator without the authority runs its clients under one identity, as its report says.

**Test.** `cli::hosts::nothing_that_init_says_to_copy_has_the_authoritys_key_or_the_admins`. Only its check of `init`'s words failed before.
