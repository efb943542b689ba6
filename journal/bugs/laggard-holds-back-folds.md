# A laggard held back a spread base's folds, with no bound in bytes

**Found by** a model, as what the fixes of [full-server-blocks-admin-history](full-server-blocks-admin-history.md) and [full-new-holder-fills-whole-voters](full-new-holder-fills-whole-voters.md) left.

**How it showed.** A server that applied nothing but still reported kept every holder from folding for 11 minutes, and layers piled up past the budget for pins.
Disks that filled meanwhile refused commits, and `admin history` could not free them, so a minority stopped the chain. With every write of one of six servers hung, and a budget of 2 MB, the others kept all 108 layers; they now keep 10. The refusals were seen only with the triggers of those two accounts.

**Cause.** `PeerTable::horizon` bounded a permit by time alone. Three kinds of server kept an old one: one that hangs, one whose copy of the state hangs, and one with a whole base and a full disk during a `grow`.

**Fix.** A report also says where its server's window starts, as the thread that folds last saw it. A holder passes over a server that has trailed its own window for half of `lease_ms`, once the layers between the two
pass the holder's budget for pins or its spare room (`spread/laggards.rs`). That server counts again when its window is where the holder's was then. A whole base on a full disk withdraws its permit as a spread one does.

| Option | Why not |
|---|---|
| Judge the permit itself | A holder with a smaller budget would end another server's rightful pins. On nearly full disks, sound servers' permits also stand still behind the laggard's |
| Pass over at the budget at once | With a small budget, a restart of a few seconds would cost a holder all its parts. Even a dead server is waited for during half of `lease_ms` |

A copy that hangs [stands again](slow-copy-never-ends.md): passing copies over kept slow ones from ever ending.

**Test.** The other two `holders_pass_over_a_laggard_…` and `holders_keep_a_laggards_layers_within_the_budget_until_they_need_the_room` in the store's `faults/spread/moves.rs`. `a_pin_within_its_own_servers_budget_is_not_taken_for_a_laggard` is the other side.
While they were expected to fail, two of them gave the holders 6 s, with a lease of 10 minutes, which asked for the second option above. They now have a lease of 30 s, wait for the fold, and check all reads afterwards. The bound by time alone is still out of their reach.

**Cost.** A sound server that is 30 s and a whole budget behind must copy the state again, where it had 11 minutes. For the first half of `lease_ms`, no budget bounds the layers. A pinned server now sends a report for each block, as the others do.
