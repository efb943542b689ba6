# A caller in doubt was told that nothing had happened

**Found by** an independent model tester of the clients' fixes, in TypeScript. The Rust client had it too.

**How it showed.** Two callers repeated an equal rewind, or commit of a proposal, while the servers were down. One got `unavailable`, and the change landed later.

**Cause.** One repeat had taken over the attempts in doubt, so the other made a new one, and spoke only for that.

**Fix.** A new attempt beside a repeat counts as sent, so it ends with a verdict or with `outcome_unknown`.

**Test.** `server::equal_calls::none_beside_a_repeat_says_that_nothing_has_happened`, and `equal calls that are in doubt at once…` in `proposal-homes.test.ts`.

**Cost.** One more attempt for a later repeat to ask about.
