# A backup that was "verified" could not be restored

**Found by** an independent model tester of the tools.

**How it showed.** An archive's backup was cut short in its history and finished without `--server`. It verified, but no `restore` could open it.

**Cause.** The second run left half a history that did not reach the state. Opening must then begin a span, which a reader cannot. `verify` dropped the answer
to whether a span reaches.

**Fix.** The marker says whether the donor was an archive, and the other kind is refused. `verify` fails a history that does not reach the state, except on a
server, which closes the gap at its start.

**Test.** `forkwood/tests/cli/cut_short.rs`: `a_backup`, and `forkwood/tests/cli/backup.rs`: `a_history_that_is_damaged_or_gone_is_neither_verified_nor_left_out`.

**Cost.** A backup of this kind that 0.2.0 made fails `verify`. Its state restores once its `archive/` is moved away.
