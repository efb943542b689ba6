# Two equal calls in doubt at once left a wrong verdict

**Found by** reading the fix of [proposal-old-verdict](proposal-old-verdict.md).

**How it showed.** Two equal rewinds or commits of a proposal gave `outcome_unknown`. In TypeScript the repeat could give the refusal of one though the other had won. In Rust, a much later call got the second one's old refusal.

**Cause.** TypeScript kept one attempt for a call, and overwrote it. Rust kept both, and gave out one at a time.

**Fix.** A repeat takes over all of them. It asks for the verdicts of all but one, sends that again, and succeeds if any has.

**Test.** `server::equal_calls`, and `equal calls that are in doubt at once…` in `proposal-homes.test.ts`.

**Cost.** A round trip for each further attempt. If both callers repeat, the second makes a new call.
