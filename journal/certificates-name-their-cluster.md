# A server's certificate must name its cluster

**The problem.** Release 0.5.0 [inferred a certificate's cluster from the names of its issuers](inherited-authorities.md). Each fix of that inference caused the next bug, and five stood at the release. Three of them let another cluster's server in, which could then drop saved blocks: [a nameless renewal](bugs/nameless-renewal-opens-the-cluster.md), [an authority that was never logged](bugs/unlogged-authority-admits-old-server.md), and a restore of 0.4.0's data under a user's authority.

**The rule.** A server is admitted if its certificate has `URI:forkwood-cluster:///NAME`, and this cluster has not revoked its name. `init` and `issue` write that URI, and `found` refuses a certificate without it. We had objected that nobody could then change to an authority that another `init` made. `issue renewal --for-cluster` answers that.

**Upgraded clusters** have nameless certificates, and no earlier log has their keys. So the first leader logs a list of the members, and pins each to the key that its address shows. The list never grows, and a removal closes its pin. A new cluster is founded with an empty list.

Servers must meet before they can log anything, and a member may be down. So a nameless certificate also passes in these cases, if 0.5.0 would surely have admitted it:

| When | Which |
|---|---|
| Before the list is logged or learned | Any |
| While a member is not pinned | A caller with that member's name, or whoever is at an address that this server dials |

[Both cases have since been narrowed](bugs/unpinned-name-admits-a-stranger.md) to the key at that member's own address.

`KnownRevocations::was_admitted` is that condition. It is all that still reads the authorities that 0.5.0 logged, and nothing adds to them. It is stricter than 0.5.0 in rare cases, such as a holder that alone had another authority in a restored cluster. Such a server needs a renewal that names the cluster.

It is looser in one case. A server with a named certificate and no logged authorities, as an empty one, takes a nameless one of the authority that `init` made for this cluster, at an address that it dials ([a first version took any](bugs/empty-server-copies-from-nameless.md)), since [it could otherwise never join](bugs/named-empty-server-refuses-its-peers.md). It then answers that key too. We first left that out, but voters that start together must each hear from all the others before they vote.

**Clients.** Names that an earlier cluster revoked now bind every authority but the one that `init` made for a later cluster. That exception stays, because each `init` gives the name `admin` again.

| Not chosen | Why |
|---|---|
| A logged flag that admits nameless certificates until an operator clears it | By default it would admit old servers that 0.5.0 refused |
| Each server logs its own key | A stolen key could claim the pin of a member that is down, and holders log nothing |
| Pin whatever an address shows, with no other condition | An old cluster's key at the address of a dead member would be let in |
| Demand renewals before the upgrade | A cluster that follows the released manual would stop |
| Take the authority `Forkwood NAME` for the cluster's name | Every nameless key that it ever issued would pass for good |
| Drop a pin once its member shows a named certificate | Its open links would be cut as revoked, for no gain, since the key is still its own |

**Costs.** Whoever has their own authority adds one URI. A nameless member cannot change its key without it. A nameless server that had not joined before the upgrade needs a renewal. An upgraded cluster's stamp grows by about 50 bytes for each member.
