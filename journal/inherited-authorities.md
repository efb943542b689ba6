# What a restored cluster inherits binds the old one's authorities

Release 0.5.0 worked this way. [One rule has replaced it](certificates-name-their-cluster.md).

**The problem.** An independent model tester found two bugs that pull in opposite directions. A restored cluster that also trusted the old authority [admitted the old servers](bugs/trusted-old-authority-admits-old-server.md). One that changed to a third authority [refused its own members](bugs/new-authority-locks-out-members.md). In both, a certificate named `node-2` comes from a second authority in `ca`, and nothing said whether that authority was older or younger than the restore.

**The rule.** Each fork server logs the names of the authorities that it trusts, and of those that issued its own certificate. A restore passes them on with the revocations.

- A server's certificate from an authority on which the old servers ran is refused, unless it names this cluster, or this cluster was founded on such an authority too.
- Inherited names do not bind an authority that the old cluster never trusted. Clients of a user's own authority are the exception, since such an authority may have known them all along.

`KnownRevocations::refuses` is the one place that decides. Open connections, rosters and `admin lost` now use what is inherited too.

| Not chosen | Why |
|---|---|
| Tell old from young by dates | A renewal gives an old key a new date, `init` runs before the restore, and clocks differ |
| Know the old authority by the old cluster's name alone | That cluster may have kept or changed its authority. It remains the fallback |
| Put the cluster's name in every certificate | Nobody could change to an authority that another `init` made |
| Give the new servers unused ids | `init` does not see the sources, and the old servers would still get in |
| Exempt the names of present members | The key of a revoked `node-2` would work again |

**Costs.** A cluster logs one more entry at its first start, or one for each server if they race, and more when `ca` grows. A holder's stamp gains a last field.

**Data that names no authority.** Release 0.4.0 logged none. We first took only the one that `init` made for the old cluster as its own. That admitted its servers if it had run on a kept authority or a user's, once the new cluster trusted that for its clients. Now any authority may have been the old one. A server's certificate must name the new cluster, or come from the authority that its founders had. So such a cluster, and those restored from it, can change their authority only to certificates that name them. A server says so, and takes no other.

Inherited names bind all authorities but the new cluster's first, as do names that only a holder had. Authorities are told apart by their common names, so two with one name count as the older.

**What stood.** If the founders' own certificates were of a user's authority and named no cluster, nothing told a further authority that the old cluster had from a second one of the founders'. `found` now refuses such certificates, and `cli::kept_authorities::nor_does_it_if_the_new_servers_have_a_users_authority_and_name_no_cluster` passes.
