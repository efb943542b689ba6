# The config that `grow` said to copy let a revoked client in again

**Found by** an independent model tester of the tools.

**How it showed.** An identity was revoked on the hosts, as the manual said. `grow` said to copy a config from `--dir` to each host, and the identity then committed a block. 0.2.0 does it too.

**Cause.** `grow` and `issue server` build configs from the copies in `--dir`, which nothing keeps in step with the hosts. New holders lacked the list as well, and any other edit on a host was undone.

**Fix.** A server's status lists what it revokes. `grow` first writes that, and the parts that each server holds, into the copies, and tells the operator to take only the `[spread]` table from them. A new server's config gets all that any copy revokes.

**What stands.** `issue server` needs no cluster, so that it works beside an authority that is kept offline. It cannot know of a revocation that only the hosts have. It prints the list that it wrote, and the manual says to revoke in the copies too.
Passing revocations between servers would close that, but then no config could take one back.

**Test.** `growing::a_growth_keeps_what_was_revoked_and_moved_on_the_hosts`.

**Cost.** Any reader can see the revoked names in a status.
