# A leader that had been away removed a new voter

**Found by** an independent model tester.

**How it showed.** A leader was cut off during `admin add-voter`, which the next leader finished. It returned 60 to 70 s later, and the new voter was removed and revoked with no command.

**Cause.** It still took itself for the leader, and the server for a newcomer whose addition had been given up. It offered that one's removal as any server offers an entry, to each leader in turn, and the next one logged it unchecked. The operator's changes to the holders' map could be passed on in the same way.

**Fix.** A leader has its leadership confirmed before it checks a change, and offers the entry under that leadership only. If that ends, the outcome is unknown, and the command is sent to the next leader, which checks it again.

**Cost.** One round of heartbeats for each check.

**Test.** `replica::membership::a_leader_that_was_away_does_not_drop_a_newcomer_that_has_become_a_voter`.
