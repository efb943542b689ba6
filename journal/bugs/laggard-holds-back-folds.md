# A laggard holds back a spread base's folds, with no bound in bytes

**Found by** a model, as what the fixes of [full-server-blocks-admin-history](full-server-blocks-admin-history.md) and [full-new-holder-fills-whole-voters](full-new-holder-fills-whole-voters.md) left. It stands.

**How it showed.** A server that applies nothing but still reports keeps every holder from folding, and layers pile up past the budget for pins. The wait of `pin_deadline_ms` plus `lease_ms`, 11 minutes by default, is documented.
But disks that fill meanwhile refuse commits, and `admin history` cannot free them, so a minority stops the chain. The pile was shown on stores in one process. The refusals were seen only with the triggers of those two accounts.

**Cause.** `PeerTable::horizon` bounds a permit by time alone. Three kinds of server keep an old one:

| Server | Why |
|---|---|
| One that hangs as it applies blocks | Its reports go on |
| One whose copy of the state hangs | `while_layers_are_kept` repeats its donor's permit for as long as the copy runs |
| One with a whole base and a full disk, during a `grow` | `note_disk_is_full` acts only on a spread base, though a full server is said to be passed over after half of `lease_ms` |

**Fix.** None, and none has been tried. A holder could pass a permit over once the layers after it exceed the budget for pins, as a whole base does for a new holder. A sound but slow copy would then have to begin again.

**Test.** The three `holders_pass_over_a_laggard_…` in the store's `faults/spread/moves.rs` are expected to fail. With the laggard left out, each one's layers are folded.

**Cost.** An operator must stop that server. It is then passed over after half of `lease_ms`.
