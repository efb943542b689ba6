# Fixes that only the Rust client had got

This is also the account of the bugs in the table.

**Found by** an independent model tester of the clients. The last two came from comparing the clients, fix by fix.

**Cause.** Each was found and fixed in Rust, and its test was not among the cases that both clients run.

| In TypeScript | Fix and cost as in | Test |
|---|---|---|
| `ts-racing-archives`: `block_pruned` for a block that a live archive has | [racing-archives](racing-archives.md) | `a slow archive that lacks a block…` in `archive.test.ts` |
| `ts-proposal-id-not-archived`: an archived block was gone by its proposal's id | [proposal-id-not-archived](proposal-id-not-archived.md) | `a committed proposal is forked and read…`, there too |
| `ts-view-dead-archive`: each miss of a view waited for a dead archive, and `dryRun` failed | [view-dead-archive](view-dead-archive.md) | `a view reads its pruned base…`, there too |
| `ts-watch-dies-with-its-servers`: a watch or a fork never learned of new servers | [watch-dies-with-its-servers](watch-dies-with-its-servers.md) | `a watch or an open fork…` in `lasting-clients.test.ts` |
| `ts-commit-on-cut-off-server`: a builder was held for 25 s | [known-13-cut-off-server](known-13-cut-off-server.md) | `a commit on a server that is cut off…`, there too |
| With three followers and no voter, a rewind took 45 s to give `outcome_unknown` | [no-majority-takes-a-minute](no-majority-takes-a-minute.md) | `without a majority a call waits…`, there too |
| A replayable fork hid why it could not be rebuilt, `corrupt` too | [lost-fork-returns](lost-fork-returns.md) | `…cannot be rebuilt says why` in `lost-forks.test.ts` |

**No twin.** TypeScript's ops share a request only up to 32 KiB, so [submit-not-cut-to-fit](submit-not-cut-to-fit.md) and [replay-too-large](replay-too-large.md) cannot happen. Its calls cannot be dropped.
