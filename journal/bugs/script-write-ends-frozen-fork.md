# A script's refused write ended a frozen fork

**Found by** an independent model tester of the Rust client, with no script.

**Cause.** A server runs nothing behind a change that a frozen fork has refused, and ends the fork with the verdict. That is right for a pipeline. But a script promises that a refused line changes nothing.

**Fix.** A script knows which forks are frozen, since it waits for each commit. It refuses their changes and seals itself. **Cost.** None.

**Test.** `lasting_clients::a_script_s_write_to_a_frozen_fork_changes_nothing`.
