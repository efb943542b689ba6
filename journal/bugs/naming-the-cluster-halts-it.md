# Renewing certificates so that they name the cluster split the voters

**Found by** an independent model tester, who followed the manual's advice. Rank 2.

**How it showed.** One voter got a certificate of the same authority with the cluster's name. It then refused its peers, and the chain halted when the leader died.

**Cause.** Our rule for [a kept authority](kept-authority-admits-old-server.md) took each certificate of that authority without the name for another cluster's.

**Fix.** That rule does not apply if the log says that this cluster's own servers have had such certificates. Every cluster now goes by that list, and not only a restored one.

**Cost.** Names that are added later do not shut out the certificates without one. For that the founders need them, or the cluster a new authority.

**Since release 0.6.0** [the others are pinned by their keys](../certificates-name-their-cluster.md), which ends that cost.

**Test.** The end of `cli::nameless_certificates::an_upgraded_cluster_admits_nameless_certificates_only_with_its_members_keys`.
