# Callers without a certificate could occupy the handshakes

**Found by** reading. It stood in limits.md and in the README as a known issue.

**How it showed.** 768 connections that said nothing, or stopped after their hello, kept a client of a 2 GiB server waiting until each had had its second. A full backlog
on a small server made that over a minute, for peers too.

**Cause.** A connection took one of the handshakes as it was accepted, and all others waited behind it in the kernel's one queue.

**Fix.** Connections are accepted into a lobby (`server/src/lobby.rs`) of an eighth of the descriptors, at most 8,192. One takes a handshake only once its first TLS record has come whole.
Each address has its own line and at most half of the handshakes, and an IPv6 /64 counts as one. When the lobby is full, the address with the most loses its oldest, if that has waited a second.

**Test.** `crates/server/tests/strangers.rs`, and `a_full_lobby_turns_out_…` in `lobby.rs`.

**Cost.** A rush from one address has half as many handshakes at once. One of more than the lobby holds may have to dial again.

**Still so.** Before its handshake a caller has only its address. A stranger who shares a client's, and sends whole hellos, delays that client as before. Strangers at many addresses
delay all others by half a second for each address. Neither can be told from a rush of slow clients.

**Tried.** A line from which nobody had got in for a second gave each handshake an eighth of a second. Behind 768 stalled hellos a client then waited 2.2 s, down from 11.9 s. But in a test of the lobby alone, with such strangers among
320 clients whose handshakes take 0.3 s, 32 of those got in, where all do now. That turns a wait into a refusal, so it was left out. Each figure is of one run, on a busy machine.

**Why no order of the line fixes it.** Until its second message a stranger sends just what a client does. The server has memory for only so many handshakes, and must give each the time that a far client needs. So whichever order it picks, the client can be the last in it.

**Considered, and not tried.** Serving an address's newest guest first would pass the expected-fail test, whose strangers come in one burst. A steady stream would bury the client all the same, and an honest rush would starve its first callers.
A handshake for every guest needs memory for 8,192 of them.

## At a client's own address, and at many

These are strangers-hold-handshakes and strangers-at-many-addresses, which an independent model tester listed from the above.

**Cause.** A handshake kept its turn while it waited for its caller, and was reckoned at a whole connection's 128 KiB.

**Fix.** A turn now covers one step of computing. Every place in the lobby has the memory for a waiting handshake, which is reckoned at 24 KiB, so the memory sets the number of places. A caller takes one more place for each 6 KiB that it has sent, or is dropped.

Since no handshake is spared for having its turn any more, a line that moves loses only guests that later ones have overtaken by a second. Otherwise a rush of slow clients would each be turned out just before their turn (reasoned).

**The same mistake.** 256 silent callers held the HTTP port for 10 s at a time, so `/live` failed and a supervisor would restart the server. It now has a lobby too.

**Test.** `strangers.rs`, whose expected failure is now a plain test. Its tests asserted that some stranger was still unanswered when the client got in. All are answered at once now, so they assert that no stranger has been dropped by then. Before the fix 706 of 768 had been, and 642 at many addresses.

**Cost.** Under about 23 GiB of memory the lobby has fewer than 8,192 places, so more of a rush waits in the kernel's queue. A caller whose certificates take over 6 KiB may have to dial again while the lobby is full.

**Still so.** A flood that keeps the lobby full delays a new caller by a second for each lobby-full in the kernel's queue of 4,096. No bounded server can give every caller its round trip.
