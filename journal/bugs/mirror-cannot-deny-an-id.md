# A mirror could not deny an id while any server was dead

**Found by** an independent model tester. Rank 3.

**How it showed.** A call about an unknown proposal was held for 10 s, and was then `unavailable`.

**Cause.** The dead server may return with a copy, so the log must give the id up first. A mirror can log nothing.

**Fix.** The mirror asks a member for the proposal as a plain reader, and the member logs that within the readers' ration. So mirrors gain no right. To deny the id without an entry would have let the proposal turn up afterwards.

**Cost.** One more round trip to the cluster for such a call.

**Test.** `server::mirrors::a_mirror_denies_an_unknown_id_while_a_server_is_dead`.
