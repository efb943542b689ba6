# A lagging adapter dropped blocks that had won, once their builder restarted

**Found by** an independent model tester.

**How it showed.** A named builder restarted with a source that was behind. A node on an older orphan then rewound 10 true blocks. No release had this.

**Cause.** Our [fix for losing builders](losing-builder-still-halts-all.md) took a fork's commit that its builder did not hold for one that had lost.

**Fix.** That part is taken back. Only the run that made a commit is its witness.

**Test.** `a builder's block that has won stays, though it restarts behind that`.

**Cost.** Three cases of that bug stood again.
