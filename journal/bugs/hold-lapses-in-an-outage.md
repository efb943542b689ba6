# A running Aztec node lost its hold

**Found by** an independent model tester, with the script `hold-lapses-in-an-outage`. No release had holds.

**How it showed.** A lagging node's rewind dropped a block that another running node had, in two ways.

| After | Cause | Fix |
|---|---|---|
| The only voter was paused for 13 s, and a rewind reached it ahead of the renewals | Leases ran on while the leader could take no renewal. Only a new leader waited for them | Of a time in which the leader takes no hold, only 5 s count |
| A node's certificate was refused, and was then replaced with no restart | Both connectors stopped renewing for good at the first `permission_denied` | They go on. A `reader` is now refused once in 2 s |

To count none of a silence would let a dead node's hold stop, for ever, a client that asks only now and then.

**Tried in vain.** With three voters, a paused leader, a paused follower, and two followers that were paused or killed for 9 to 16 s dropped nothing.

**Tests.** In the adapter's `reorgs`: `a hold outlasts a pause of the leader…` and `a node whose certificate was refused for a while…`. The socket's renewals were checked with the script alone.
