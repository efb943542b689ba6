# The 257th Aztec node of an identity could not sync

**Found by** an independent model tester.

**How it showed.** Its syncs were `overloaded`, where 400 nodes had worked on 0.4.0.

**Cause.** With [holds in the log](../holds-in-the-log.md), the limit fell from 1,024 to 256, and a refused hold fails the call.

**Fix.** The limit stays, since every stamp carries all holds. The changelog now gives the step.

**Test.** `an_identity_with_too_many_holds_keeps_them_and_crowds_out_no_other` holds the limit.

**Cost.** Over 256 nodes need several identities.
