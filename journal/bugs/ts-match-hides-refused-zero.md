# TypeScript's match hid a write that the genesis refuses

**Found by** an independent model tester, as a sibling that the fix of [slot-zero-is-not-cleared](slot-zero-is-not-cleared.md) had left. Rank 1.

**How it showed.** On a genesis without `aztec_padding`, a view that had called `load` wrote 1,000 slots and `[0, 0]`. A published block had those 1,000. The write and the commit succeeded, and slot 0 kept its value. Python refused the same write.

**Cause.** A map's digest leaves out the empty item, so the match hit, and no server saw the item. Rust's `match_for` had gained a check for that, and TypeScript's copy had not.

**Rule.** Writes that have such an item are sent as they are.

**A sibling.** The Aztec adapter opened a renamed copy of its genesis that lacked `aztec_padding`, and then refused every block. It now refuses that at `open`, as the socket does.

**What stands.** A client of 0.5.0 or earlier knows nothing of such a genesis, and its matches still hide the item. The changelog says to upgrade clients first.

**Tests.** "a match does not hide an empty item…" in `digests.test.ts`, and "a renamed copy of Aztec's genesis…" in `aztec/shared-cluster.test.ts`.
