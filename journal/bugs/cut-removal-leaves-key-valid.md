# A removal that was cut short left the server's key valid

**Found by** an independent model tester's history checker, once. Rank 1.

**How it showed.** A partition cut a `replace-voter` short. Its repeat said that the old voter was "not a member", and that voter's key still got the tip.

**Cause.** The membership ended in one entry, and the name was revoked in a later one. The command asked for that, after up to 2 s for a silent leaver and 2 s for silent members. If the command was gone, the leader did so after 30 to 60 s.

**Rule.** The entry that ends a membership revokes the name. `Position::after` decides it from the log alone: the server is removed, it is no voter any more, and no member that stays has that name. So the leader learns every member's name, and the newcomer's, before it logs the removal, and marks that with `IdentityEntry::Leaver`.

Logs of 0.5.0 have no such mark, and replay as they did. They could name a namesake only after the removal, so the rule would have revoked a member there. For a removal that 0.5.0 left unfinished, the next leader logs the mark.

**What follows.** The leaver loses its links before it has heard anything. So the leader sends it one message, on a link of its own, with the new members. A server that has taken its own removal reports success on that message. If it never comes, the outcome is unknown, and a repeat on another server gives it.

**Not chosen.**

| Option | Why not |
|---|---|
| Have the leader finish sooner, or a repeat finish it | The gap gets shorter, and a leader that stops in it leaves it open |
| Refuse only the key's reads at once | Its right to replicate is the greater one |
| Say farewell before the entry | The removal may then be refused, or never be committed |

**Tests.** `server::revocation::a_followers_key_ends_with_its_membership` and `a_voters_key_ends_with_its_membership`, which both failed before, and `a_server_that_takes_its_own_removal_reports_it`.
