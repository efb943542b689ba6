# A removed voter's parts were never listed as missing

**Found by** an independent model tester of the fix of [moved-part-is-never-fetched](moved-part-is-never-fetched.md), which wrongly says that it shows this case.

**How it showed.** A voter of a spread base was replaced without its `--holds`, and `missing_parts` stayed empty everywhere. After all three were replaced so, the parts were gone for good. Once any voter had been removed and the holders
restarted, no gap was listed again.

**Cause.** The store's list of peers has every voter of the config for ever, since an empty server must be able to ask them. A removed voter's last report so counted as holding its parts, and after a restart it was a peer that had yet to be heard.

**Fix.** `Peers::members` is the cluster by the log. It decides which parts have no holder, whether a part's taker has left, and whether a silent peer may still have a proposal.

**Test.** `the_parts_of_a_removed_voter_are_listed_as_missing_also_after_a_restart` in the command line's `spread.rs`.

**Cost.** None. Nothing refuses the replacement: the operator must still look at `missing_parts`.
