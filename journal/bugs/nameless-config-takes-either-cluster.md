# A config without `cluster` took whichever of two clusters answered

**Found by** an independent model that read the manual. Rank 1.

**How it showed.** After a restore under a kept authority, a `client.toml` from before 0.4.0 listed one address of each cluster. It connected without a word, and gave the old tip or the new one. Release 0.5.0 refused it while both answered. It still took the old one if the new one was down or had revoked its identity, and either if one host name led to both.

**Cause.** The client took its cluster's name from the first answer, and took any other address's failure for an outage.

**Rule.** Such a config connects only where it can mean one cluster. Otherwise `connect` is `invalid_argument`, and says to set `cluster`. Rust, and so Python, and TypeScript do the same.

1. A restored cluster is never meant. It says what it is in `Description.is_restored`. The manual has always asked for the new name after a restore.
2. Each listed address must answer for the same cluster, or be down and among its members. One that calls the client revoked is not down. One whose own certificate has run out is, which a first version got wrong.

So the config is as good as one that names the first cluster. One that leads only to that cluster's addresses still gets it while it runs, just as a named one does which nobody has changed.

**Not chosen.**

| Option | Why not |
|---|---|
| Refuse every such config | It would stop every client that 0.3.0 or earlier set up, and the commands of the upgrade itself, on clusters that were never restored |
| Have a restored server refuse calls that name no cluster | Generated clients learn the name from such a call, and those of 0.3.0 cannot be given one |
| Prefer the restored cluster | It may be a rehearsal |

**Cost.** An old config that lists a voter which has since been replaced needs `cluster`. So does one that lists a server under an alias, while that server is down. Such a client dials a dead address twice at its start, within the same time limit. One with a name does as before.

**Tests.** `cli::kept_authorities::a_config_that_names_no_cluster_is_refused_wherever_it_could_mean_two`, which failed before, and `…_outlasts_a_member_that_is_down`. TypeScript's `intent.test.ts` has both rules.
