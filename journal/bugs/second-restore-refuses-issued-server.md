# After a second restore, `issue server` again gives "revoked" servers

**Found by** an independent model tester, on c0a5318a. **It stands, and has no test in the project.** This is the tester's note.
**Rank 3.** A sibling that 756d8ce6 left. Data of 0.4.0 is restored twice, and the founders have a user's certificates that name the cluster, as recovery.md advises.

**Promise.** operating.md, Adding servers; "An empty server joins".

**What came.** `"node-2" is revoked by the cluster …`, though nothing is revoked. 2 of 2. After only one restore it joins.

**Cause (read).** `Bequest::had_server` exempts only the authority of that bequest's own heir. The bequest of 0.4.0 lives on, and refuses the authority that `init` made for every later cluster.

**Rule.** As `binding` does, skip all bequests from before the cluster for which the certificate was made.
