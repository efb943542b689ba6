# A `publish` on a frozen fork ended it

**Found by** an independent model tester of the clients.

**How it showed.** After `outcome_unknown`, a script's `publish` was refused. The fork could then not be read, and ended with the verdict.

**Cause.** The server took any refused op for a refused change. A publish changes nothing.

**Fix.** Only a change counts. The fix is on the server, so it covers every client.

**Test.** `lasting_clients::a_script_s_write_to_a_frozen_fork_changes_nothing` now also publishes.

**Cost.** None.
