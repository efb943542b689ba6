# TypeScript: a view's seal or commit passed a refusal that its caller had not heard

This is also the account of [ts-view-commit-starts-late](ts-view-commit-starts-late.md).

**Found by** an independent model tester of the clients.

**How it showed.** A seal succeeded behind a double spend whose promise had not rejected yet, and a commit behind a write to a misspelt tree. A commit also took its metadata after the caller had reused the buffer, and `client.close()` overtook it.

**Cause.** There were two lists of unheard changes. The fork's forgets one a few microtasks before the view's promise rejects, and was all that a seal looked at. The view's lacked calls that threw before they reached the fork, and its commit waited on that list before it called the fork.

**Fix.** One check, the fork's. The view adds each change to it from the call until the very promise that the caller holds has settled, its own refusals included (`Writer.change`), and so can commit at the call.

**Tests.** `call-order.test.ts`: "a view's seal and commit fail behind every refusal that is unheard", which tries each microtask of the gap, and "a view's commit takes its arguments and its place when it is called".

**Cost.** None.
