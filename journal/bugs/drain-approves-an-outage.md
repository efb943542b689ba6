# `admin drain` approved a restart that halted the chain

**Found by** an independent model tester, with the script `drain-approves-an-outage`.

**How it showed.** The manual's restart begins with `admin drain`. It succeeded for a voter beside a dead one, and for the last holder of some data, and no block was committed after the stop.

**Cause.** Draining only set a flag on that server.

**Fix.** The command first [has the leader check](../leaving.md) that a majority of the voters, and of each extent's copies, is ready without it. `--force` skips that.

**Tests.** The command line's `draining.rs`.
