# A call that is under way as a volume is mounted reaches that volume

This bug stands.

**Found by** a model reading [the check for a late mount](empty-mount-point.md).

**How it shows.** A server has started on an empty mount point, and the volume is mounted over it. A creation, renaming or removal that has just passed its check is made on the volume, where it can replace or delete one file or directory. The server then stops.

**Cause.** The check and the call each look the path up.

**Tried.** A second check after the call only reports it, as the server's stop does already. Calls relative to the open directory do stay under a bind mount, which a trial outside the program confirmed. But `base/`, `layers/` and `archive/` each need
their own descriptor, also when they are made later, and every path that the store and the log change would go that new way. That was not built, since it could not be tested well enough for this release.

**Test.** `a_removal_that_is_under_way_does_not_reach_a_volume_that_is_mounted_meanwhile` in the `disk` crate is expected to fail. A unit with `RequiresMountsFor` never gets there.
