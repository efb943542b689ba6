# A certificate ends with its membership

**The problem.** The role `peer` can rewrite the log, and any certificate with it was admitted until somebody revoked its name. Testers rewound a chain with the key of a server that had been retired by the manual, and with that of a rehearsed restore. A third committed as an identity whose revocation a restore had dropped.

**The rules.**

1. **A removal revokes.** The leader first logs the name in the leaver's certificate, and any news of the other members' names. [The entry that ends the membership then revokes it](bugs/cut-removal-leaves-key-valid.md), and the leader sends the leaver a farewell. It also looks at every member's certificate twice a minute, and logs names other than `node-ID`, so that it knows those of the dead.
2. **[A server's certificate names its cluster](certificates-name-their-cluster.md).** At first this held only under a kept authority.
3. **Restored revocations are kept for good, and bind the clients that may be older than the restore.** Each set is stored with the cluster that inherited it. A certificate is younger if its authority was made for that cluster or a later one, or if it names that cluster.

**What else was considered.** None of these was built.

| Option | Why not |
|---|---|
| Demand the name `node-ID` of server ID | It breaks users' own authorities, and a rehearsal's servers have the right names |
| Refuse only to enlist a removed id | The key could still submit entries, or take another id |
| Revoke in the entry that asks for the removal | A voter is still needed until the change ends |
| One flat set of inherited names | A second restore would lock out a name that the authority in between had rightly given again |
| Drop `check_retires_all` | A directory that 0.4.0's `init` wrote has no cluster in its certificates |

**Costs.** A removed server cannot come back with its old certificate. One that is left running is told the members once, and nothing after that, not even later revocations. It gets no later block either. A removal logs two more entries, and waits up to 2 s twice for a silent server. A holder's stamp gains a last field.

**What stays.** A name that a staying member shares is not revoked, and only the leader's log says so. Nor is that of a newcomer that never became a member. A member of a user's own authority that died before the upgrade is taken for `node-ID`. After a restore, such users still revoke the old servers themselves.

**Tests that changed.** `server::revocation` had a removed voter learn of a later revocation, which a revoked server cannot. Such a server now serves no read or fork at all, and the test asserts that. Its test of members' names now expects a silent server to keep the name that it showed last. In `server::proposals`, a removed follower returns under a new certificate, and so does the spare voter of `chaos`.
