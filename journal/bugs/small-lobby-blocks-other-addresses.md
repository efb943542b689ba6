# With few open files, one address's silent connections keep out all others

**Found by** an independent model tester of the replica's and the server's fixes.

**How it showed.** Under a limit of 1,024 files, 3,000 silent connections made a client at another address give up. With 4,096 it waited 4.8 s, and with 16,384 not at all. The shipped units set 65,536.

**Cause.** A full lobby stops accepting until its oldest guest has had a second. So the kernel's one queue moved by a lobbyful a second.

**Fix.** An address from which nobody has got in for a second has had its time. While the lobby is full and its line is the longest, it loses its oldest guest at once.

**Test.** `a_line_from_which_nobody_gets_in_keeps_the_door_shut_once` in `lobby.rs`.

**Cost.** If a rush from one address overfills the lobby and no handshake of it ends for a second, more of it must dial again.

**Rejected.** No time at all in a full lobby, which would turn away most of any honest rush from one host.

**With stalled hellos** it stayed, as the tester of this fix found: on a large server one address had more handshakes than the lobby had places, and a guest in its handshake is not turned out. An address now has handshakes for at most half of the places.
The test is `stalled_handshakes_of_one_address_do_not_fill_the_lobby`.
