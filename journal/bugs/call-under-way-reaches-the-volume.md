# A call that was under way as a volume was mounted reached that volume

**Found by** a model reading [the check for a late mount](empty-mount-point.md).

**How it showed.** A server had started on an empty mount point, and the volume was mounted over it. A creation, renaming or removal that had just passed its check was made on the volume, where it could replace or delete one file or directory.

**Cause.** The check and the call each looked the path up.

**Fix.** Every call is [relative to an open directory](../whose-files.md). That now holds for embedded stores too, and for a `base/` that appears only after the start.

**Tried.** A second check after the call only reports it, as the server's stop does already.

**Tests.** `crates/disk/tests/anchor.rs`, `a_server_that_waits_for_a_state_stops_when_anothers_base_appears` in `cli::volumes`, and `an_upgrade_writes_nothing_to_a_volume_that_is_mounted_over_it` in `cli::upgrade`.
