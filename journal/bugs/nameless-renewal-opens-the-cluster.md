# One nameless certificate opens a named cluster to other clusters' servers, for good

**Found by** an independent model tester, on c0a5318a. **It stands, and has no test in the project.** This is the tester's note.
**Rank 1.** By reading, a regression of d3faaed3. The founders have a user's authority, with `URI:forkwood-cluster`.
- `slip`: one voter has a renewal without that name for 6 s, which is then corrected.
- `intermediate`: it has a nameless one of an intermediate authority, which its peers accept by design.

**Promise.** protocol.md, Access: files "that a server's peers would refuse leave the earlier ones in force, and a server warns". naming-the-cluster-halts-it.md: founders' names shut out nameless certificates.

**What came.** No warning. Even after all restart, another cluster's nameless server key, refused before, joins and rewinds a saved block. 2 of 2 in each case; the control passes.

**Cause (read).** `own_certificate_check` judges the new certificate against itself, so it passes. `log_authorities` then logs its issuers, the root included, in `of_servers`, which only grows, and which since d3faaed3 turns the rule off. Servers that a restore has inherited stay refused; those of a sibling cluster, or from before an import, do not.

**Rule.** Log that an issuer's certificates name the cluster, and never let a later file undo that.
