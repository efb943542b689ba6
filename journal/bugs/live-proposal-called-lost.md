# A live proposal was called lost during a drain or a pause

Found by an independent model tester who checked clients' histories, through `forkwood run`. It is the same bug as [live-proposal-not-found](live-proposal-not-found.md), which has the cause,
the fix and the cost. The case for the drain is "a proposal whose home is drained is not called lost" in `crates/client/tests/call-rules.txt`.
