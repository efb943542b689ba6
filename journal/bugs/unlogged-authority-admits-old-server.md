# A restored cluster admits old servers of an authority that its sources list only as trusted

**Found by** an independent model tester, on c0a5318a. **It stands, and has no test in the project.** This is the tester's note.
**Rank 1.** Takes a change of authority, a restore that trusts the old authority for its clients, and an old server's files. All data is of 0.5.0.

**Promise.** recovery.md: "add the old one to `ca` while the clients move. The old servers are still refused."

**What came.** A follower run with the old files joined and rewound a saved block, 2 of 2 in each case. Controls pass.
- `rotated`: the backup was taken with both authorities in `ca`, before the servers were renewed.
- `holder`: the backup is current, and only a holder had been renewed.

**Cause (read).** `Bequest::had_server` refuses only issuers in `of_servers`. That lacks whatever came after the backup, and holders' issuers, since only fork servers run `log_authorities`.

**Rule.** Admit by an allow-list: a nameless server's certificate must come from this cluster's own authorities. At the least refuse all that the old cluster `trusted`, and state the rest.

**Siblings (not run).** A backup from before the authority was trusted at all. A voter whose certificate names the cluster refuses nameless holders of the same unlogged issuer.
