# A lagging adapter dropped a closed builder's blocks

**Found by** an independent model tester.

**How it showed.** Its server was cut off, and still listed the builder's hold. It rewound 20 true blocks. No release had this.

**Cause.** Our [fix for losing builders](losing-builder-still-halts-all.md) asked one server's status whether the builder was there.

**Fix.** That part is taken back, and the adapter concludes nothing from who is listed.

**Test.** `an adapter that only commits holds its block, which stays once it has gone`, and `a builder's block that has won stays…`, where the builder is listed.

**Cost.** Three cases of that bug stood again.
