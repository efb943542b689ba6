# An archive that is filled by `restore --data` keeps its history inside

**Found by** an independent model tester. **It stands.**

**How it showed.** A further archive joined after `restore --data`. Its history stayed in its data directory, with no warning, and emptying that lost the only copy (2 of 2). After `restore --config` it survives.

**Cause.** Only [`restore --config`](filled-archive-keeps-history-inside.md) and `found` move a restored history out, and such a server is never founded. A start moves one only if `Archive::lacks_id`, and a restored history has an id. By reading, the same holds for a backup that is copied into place, a voter without `archive = true` that is filled by `restore --data`, and a `restore --config` that is killed just before its move.

**Fix.** None has been tried. Every start should move a history that is a plain directory: `HistoryPlace::take_over_from_old_release` would ask `Archive::exists` in place of `lacks_id`. Until then, fill a server with `restore --config`.

**Test.** None.
