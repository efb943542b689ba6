# Untaken answers of reflection took a server past `memory_bytes`

**Found by** an independent model tester of the limits. [events-pages-uncounted](events-pages-uncounted.md) has the account.
