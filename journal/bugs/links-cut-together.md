# All links between servers failed together at their old certificates' end

**Found by** independent model testers of certificate renewals.

**How it showed.** The servers had been renewed in time. At the old end their open links refused calls for 5 s, and were then all cut at once, since `init` gives every certificate the same end.

**Cause.** New files were used only for new connections.

**Fix.** A server whose files have a later end closes each of its links to peers at a random time, between 65 and 5 s before the old one (`gate.rs`). Clients' connections are left to [the clients](renewed-certificate-refused-at-old-end.md).

**Test.** `own_authority::a_renewed_server_replaces_its_links_…`.

**Cost.** Each link still breaks once. A server that was given a certificate which its peers refuse drops out up to a minute sooner.

**Rejected.** Closing the links as soon as the files change, which would turn a mistaken renewal into an outage at once.
