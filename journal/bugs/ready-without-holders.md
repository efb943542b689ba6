# A server that reached no holder of some parts said that it was ready

**Found by** an independent model tester of the core.

**How it showed.** A voter of a spread base was cut off from the followers alone. Clients kept choosing it, and each write ended its fork after 5 s, while five sound servers were idle.

**Cause.** Readiness looked only at the leader and the disk.

**Fix.** A server that has heard no holder of some part for about 6 s asks the voters. If one of them hears every part, it is `cut_off`, says why, and sends clients on. If none does, it stays ready, as no other would do better.

**Test.** `a_server_is_not_ready_without_holders_that_others_hear` in the command line's `spread.rs`.

**Cost.** One more peer message, sent only while a part is unheard. Forks of the first 6 s are still lost. A server that the holders can call, though it cannot call them, is not noticed.

**What failed.** To be unready was not enough: the server stopped sending clients on whenever it could give the tip.
