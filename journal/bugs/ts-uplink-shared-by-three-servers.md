# TypeScript: forks on three servers that shared one slow uplink were still lost

**Found by** an independent model tester of [the fix for one server](ts-forks-share-a-slow-uplink.md).

**How it showed.** With three voters in place of one, about 30 of the 48 forks were lost.

**Cause.** Each connection allowed for 128 kB/s, and had a third of the link.

**Fix.** An upload that is sent again is allowed its time once for each server of the cluster, and still at most 60 s.

**Test.** `networks.test.ts`: "so are those whose server has only its share of the client's uplink". Its proxy caps each connection apart, where the writes got through in the end even without the fix. So it also bounds the bytes that were wasted.

**Cost.** A second silence during such an upload is noticed that much later.
