# A new leader let the last copies of the old parts go

**Found by** an independent model tester.

**How it showed.** During a migration from 0.3.0, a voter that was issued after the upgrade led. It let all three old voters be replaced or removed, and half of the state went with their machines.

**Cause.** The guard asked the leader's own config whether the base migrates, and `issue server` leaves `[migration]` out.

**Fix.** Each heartbeat says which parts the store serves. The base is *in parts* while it is not spread and some fork server lacks leaves, and one function counts the copies of the scarcest part (`control/src/old_parts.rs`). Removals, drains, a holder's retirement and `status` all use it. A silent server may have parts, and proves no copy. A leader that lacks leaves, and has heard nobody yet, approves nothing.

**What else was considered.** A flag in the log would leave a half-migrated cluster of 0.4.0 unguarded until it was written.

**Cost.** `--drop-copies` no longer lets the last copy of a part go, just as it does not for an extent. A heartbeat of a share is 18 bytes longer.

**Test.** `cli::migration::a_leader_that_has_joined_meanwhile_lets_no_server_go_with_its_parts`.
