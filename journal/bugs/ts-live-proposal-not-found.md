# TypeScript: calls about a proposal said more than was known

This is also the account of [ts-failed-publish-publishes](ts-failed-publish-publishes.md), [ts-raced-commit-called-lost](ts-raced-commit-called-lost.md) and [ts-proposal-old-verdict](ts-proposal-old-verdict.md).

**Found by** two independent model testers, of the TypeScript client and of the clients.

| How it showed | Cause |
|---|---|
| After one reset or a pause of 2 s, a live proposal was `fork_not_found` | Its home was asked once, and the others' "not found" was preferred to that failure. They never have a secret proposal |
| `publishProposal` failed with `fork_not_found`, and published | Nothing noted that a copy of the request may have arrived |
| `commitProposal` failed with `fork_not_found`, and committed | A try counted as "may have happened" only once it had failed, and the one on the paused server was still running |
| A commit got the `stale_base` of an earlier call | An attempt was put among those in doubt when it was sent, and a second call took it |

**Fix.** The Rust client's rules ([live-proposal-not-found](live-proposal-not-found.md)). `homes.ts` asks the home and the others by turns, and passes "not found" on only if the home says it, refuses connections, or is out of reach for `resumeMs`. It tries each server whose id has the proposal's 16 bits.
A try counts from its start until its failure says that it changed nothing (`Sent`). An attempt belongs to one call, and is taken again only by a call with the same arguments after `outcome_unknown`. Calls also name their server, as the Rust client's do.

**Tests.** `proposal-homes.test.ts`. The raced commit and ids that collide have no test of their own: the first shares `Sent` with the publish, and the tester's script passes.

**Cost.** A proposal whose server is silent is called lost after 6 s, not 2.
