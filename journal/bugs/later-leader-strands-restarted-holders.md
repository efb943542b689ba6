# A server that also holds never takes orders after a restart, if a later voter leads

**Found by** an independent model tester, on c0a5318a. **It stands, and has no test in the project.** This is the tester's note.

**Rank 2. Plain use:** `init --parts N`, a voter added or replaced, that voter leads, and another server restarts. Breaks SV2, SV7, SP16.

**What came.** The restarted server is `ready`, but logs "the leader's orders could not be taken: server 7: no address is known" every second. Its holder reports nothing and counts as DOWN. After a rolling restart or a power cut, all extents are short, some `unreadable`, the floor stands still, layers pile up, and `status` tells the operator to add disk. (Read, not shown: commits then end at the layers' budget.) First seen in a soak after `replace-voter` and a kill of all.

**Cause (log and reading).** `control/obeying.rs::beat` calls `beating::obey(holder, leader, ..)`, which asks the leader for the roster through the *holder's* links. After a start those know only the config's members, and learn others only from that very roster.

**Rule.** Both roles of a server share one address book; or the holder takes roster and charter from its own fork server.

**Suspected siblings.** An emptied combined server (`Charter`); one that reaches the leader only through a relay; `ToLeader::Folded`.
