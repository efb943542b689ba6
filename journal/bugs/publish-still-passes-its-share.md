# A publish of many nullifiers still took its client past its share

**Found by** an independent model tester, beside [a related bug](publish-passes-its-share.md), whose file has more.

**How it showed.** With 60,000 nullifiers and a share of 97 MB, the builder's next write ended its fork.

**Cause.** Our estimate of what a publish keeps was too low.

**Fix.** There is no estimate. What is kept gives way before a fork does.

**Test.** `a_published_proposal_s_layer_gives_way_…` in `small_server.rs`.

**Cost.** Such a proposal is proved again at its commit.
