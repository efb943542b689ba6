# A new archive served nothing until it had another's whole history

**Found by** an independent model tester of spread bases and archives, who reproduced a known issue on a link of 300 KB/s.

**How it showed.** 45 s after it had the state, the new archive was not ready, and it did not follow the chain.

**Cause.** A server copied the history before it opened its store, to spare itself a second base.

**Fix.** That path is gone. The store opens with a span of its own, and healing copies the history while it serves, as it always did for an archive that started alone.
`cluster add --archive` used to return with the history in place, and an operator might remove the old archive next. So the command now waits for that itself.

**Test.** `a_new_archive_opens_its_store_before_it_copies_anothers_history` in `crates/forkwood/tests/cli/archive.rs`. It checks the order by the server's log, and slows no link.

**Cost.** A new archive, or one after a gap, copies its own base once and holds two until it has caught up. Being ready no longer means that it has the others' blocks.
