# Rust: a fork that should have stayed lost went on

**Found by** an independent model tester of the clients, as a lead from reading.

**How it showed.** A view with `retry_timeout` gave `fork_not_found` for a read, and took writes once its server was back. A replayable fork refused a change as `unavailable` behind a dropped commit, and could still make a new attempt to commit. No block lacked an acknowledged write, but the manual promises that both stay lost.

**Cause.** The view's retries rebuilt a fork whoever had been told of its loss. The refusal behind a commit left the call before the place that notes a loss.

**Fix.** A view retries only a loss that it has met in the same call, and that refusal takes the usual way. TypeScript has neither retries nor dropped calls.

**Test.** In `call-rules.txt`: `a view that said it was lost stays lost…` and `a change that fails behind a commit which nobody waits for…`.

**Cost.** None.
