# What a restored cluster inherits binds the old one's authorities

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

**What cannot be known.** Release 0.4.0 logged no authority. After a restore from its data, only the authority that `init` made for the old cluster is known as its own, and inherited names bind all but the new cluster's first. The same goes for names that only a holder had. A server's certificate that names its cluster is always admitted. Authorities are told apart by their common names, so two with one name count as the older.
