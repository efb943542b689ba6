# One silent follower kept a restarted server from catching up

This is also the account of [silent-follower-stalls-running-servers](silent-follower-stalls-running-servers.md).

**Found by** an independent model tester of the core, who was asked why [servers had been unready for 44 s after a restart](../chaos.md).

**How it showed.** With one follower, archive or removed voter switched off, a server that was behind applied exactly four blocks a second. It took 51 s for 200 blocks, and at eight blocks a second it never caught up. A follower that was killed, and so refused connections, did no harm.
With an archive in the cluster, servers that had never stopped fell behind too. 0.2.0 did the same.

**Cause.** The sources of a layer were chosen from load reports of any age. A silent server's last report says for ever that it is ready and has no clients, which makes it the best source, and a restarted server learns that report from its peers.
Each block then waited 250 ms before the next peer was asked. Only relays and voters ever become suspects, so nothing learned from it.

**Fix.** Both choices of sources use only reports of the last 8 s. A server whose report is older is asked like a suspect: without holding up the next.
The same wait had a sibling. If the silent server had *built* a block that the others had pruned, each such block waited for it to time out. Now the block is hashed again once only suspects are left to hear from.

**Test.** `silent_peers.rs` in the replica's tests, and `a_silent_source_is_not_waited_for_…` in its `layers.rs`.

**Cost.** Reports carry no age, so a restarted server is still slow for its first 8 s.

**What it explains.** The earlier stall left no logs that could prove it the same. It had the same signs: a voter and an archive, after a restart, among faults that silence servers. An [earlier fix](../tests-and-pages-of-0.2.0.md) for two laggards was in the same function, and missed this.
