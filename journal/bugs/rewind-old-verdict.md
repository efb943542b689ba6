# A rewind got the refusal of an earlier, dropped call

**Found by** an independent model tester who followed up others' leads. After a timeout had dropped `rewind(1, 0)` at tip 2, the same call at tip 1 gave `stale_base: the tip is block 2`.

The cause, the fix and the cost are those of [proposal-old-verdict](proposal-old-verdict.md), with one difference: if the dropped rewind succeeded, that is the answer. Its `from` can never be the tip
again, so a new attempt would report `stale_base` to a caller whose rewind had happened.

**Tests.** The two cases of rewinds under "Attempts" in `crates/client/tests/call-rules.txt`.
