# How a client rides out a silent server

**Problem.** After 0.9 s of silence a client gave its forks up, so any stall lost them: one run on separate machines lost 30 with no fault. Yet a
builder cannot wait 5 s for a paused server either. The rules were also written twice, over flags in loops, and had drifted: one untrusted
certificate stopped 18 of 30 TypeScript clients and no Rust one.

**Two clocks in place of one.** To give a fork up costs its work, so that now takes 6 s. To try elsewhere costs only a replay, so that starts after
0.34 s, and the first answer wins. What starts it is an unanswered ping and not a slow answer, since a large insert is slow on a healthy server, and a replay would only add load.
Only a refused connection loses a fork at once. Behind a `via` proxy that says nothing of the server, so it does not count.

**Commits.** A second fork may commit only after `Outcome` has barred the first one's attempt. Relying on `stale_base` would do until a rewind made
the base the tip again; the tests do just that. A plain fork does not ask early, because a barred attempt would turn a short pause into a failed commit, and
retrying under a new id would falsify an id that the caller had saved.

**A slow uplink.** A ping queues behind the client's own upload, while a second connection answers at once. So the client replaced a healthy connection and
sent everything again, without end. The socket cannot tell, since a relay or the kernel takes all 256 kB at once. The server cannot show progress either: the
HTTP/2 library allows one ping in flight, and sends a window update only every 128 kB. So the client allows for its unanswered bytes at 128 kB/s, and doubles
that after each replacement. A request of 10 kB is allowed nothing more, and a full window 2 s.

**Callers' deadlines.** The watch on a connection stopped with its last waiting call, so calls with a 500 ms deadline never learned that their server
was frozen. Now an answer stays owed when its caller leaves, and dials and opening forks run on tasks of their own. The last also closes a fork that nobody waits for.

**Replay.** It sent a whole block's inserts as one request, which a 4 GiB server refused every time. It now keeps the original batches. It used to add a `sizes` op to
each request and check every root that was read; it now adds nothing, and checks the last roots alone, since a root covers all before it and each costs a round of hashing.

**Opening.** A fork that was opening on a frozen server waited until its connection was given up. Now any call that could go elsewhere also tries the next server after 0.34 s, and a dial counts as silent by then too. Three opens took 0.35 to 0.36 s
in place of 0.80. Only two tries run at once, since in a rush of connections every server seems silent. A fork that opens too late is closed.

**An upload that has arrived.** The allowance for a slow uplink lasted until the request was answered, and counted writes that had gone as digests in full. So a server that froze while it ran a large write kept a TypeScript client for 2.34 to 2.37 s in three runs.
An answered ping proves that all before it has arrived, and with that rule it was 0.34 to 0.38 s. The Rust client has the same rule. A server that freezes during the upload still costs up to 2.3 s.
