# A view's repeated publish denied a block that was public

**Found by** an independent model tester, in what [the fix for forks](repeated-publish-denies-itself.md) left. Rank 3.

**How it showed.** A view's `publish` was `outcome_unknown`, and its repeat `fork_not_found`, though another identity had the witness.

**Cause.** A view's writes travel with its publish. Their loss failed the view, which then never asked the fork that kept the doubt.

**Fix.** The view keeps the doubt too, in Rust and in TypeScript.

**Test.** "nor is it if a write was lost with the publish" in `call-rules.txt`.

**Cost.** None.
