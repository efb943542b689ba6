# A server that started believed a revoked key that called itself a voter

**Found by** an independent model tester, from reading. Rank 1.

**How it showed.** A follower was removed while a holder was down. Its key was then put on a copy of a voter's data, which led alone. The holder started, was hailed by it, took its roster as current, and gave it leaves.

**Cause.** [The first rule](restarted-holder-serves-revoked-server.md) asked whoever hailed, and knew a caller by the id in its message. Any server's key can hail, and can give any id.

**Rule.** With TLS, a server that has voters on its disk is *wary* until it has the revocations (`raft/admission.rs`).

1. It asks only those voters, those of its config, and those whom they name, each at that very address. It takes no hail.
2. Each gives the name of its certificate. Only those names get state or blocks, or may touch its log, its vote or its drain.
3. A follower takes no entries, since its relay may be the revoked server. It and a holder [send their heartbeats](wary-follower-takes-no-orders.md) only to those voters.

A holder saves its voters with each briefing. The removal of a voter also hails every holder, which saves the new leader before it answers. Without that, a power cut within five seconds of replacing a lone voter stranded every holder. An old test showed this at once.

**Cost.** A server that was down while every voter that it knows was replaced no longer rejoins by itself. It says so, and an operator adds a live voter to its `members`. It hears the same from a true leader as from a forger, so no rule without signatures can have both. A follower that starts must also reach a voter, and not only its relay.

| Not chosen | Why not |
|---|---|
| Believe a stranger once the saved voters have been silent for a while | The forger wins whenever the server is cut off, which is the bug |
| Refuse other names when they connect | A starting voter must hear holders that show it entries which it has lost |
| A majority of the saved voters must agree | It strands a server over two replacements of three, and a forging voter beside a stale one is a majority |
| Each set of voters signs the next, in the log | It would spare the operator's step. But it needs signatures that outlive certificates and restores, for a rare case |

**What no rule of this kind stops.**

- A revoked key that answers at the address of a voter which the server has saved. With the true voters silent or stale, the server hears just what it would if nothing had changed.
- A server with no saved voters believes the first that it hears. It has nothing to give, but for a holder in the first seconds after its founding or its upgrade from 0.5.0.

**Tests.** `cli::retired_keys::starts::a_holder_that_starts_believes_no_revoked_key_that_calls_itself_the_leader`, `servers_that_were_down_while_their_voters_were_replaced_say_so_and_take_one_from_their_config`, and `a_wary_server_knows_a_voter_by_its_certificate_and_takes_no_strangers_word`. The last replaces one that was expected to fail, which put a forged answer straight into the table that forgers can no longer reach.
