# Keeping others' bytes off slow and silent servers

## Problem

Three kinds of bytes passed through any fork server, whatever its state.

| Bytes | With one server paused or without power |
|---|---|
| A published block, in slices through all other servers | Each receiver waited 750 ms for the second relay. A layer of 35 MB has 70 slices, so among 54 servers every receiver met that relay, in every slot until it was back |
| A layer that is pulled down the tree of servers with clients | 250 ms for its children, for the first 8 s. A slow one was never left |
| A holder's slice | The holder's fold waited until HTTP/2 gave the connection up, after about 25 s. With two such servers in its way, the test took 54 s |

These are from the timeouts in the code. Only the last was reproduced, by its test.

## Decision

One hint serves all three: a server is *unwell* if its load report says that it is slow or not ready, or if none has come for 4 s. The reports were there already, so there is no new message. A holder gets the list
with the reply to its heartbeat.

- The origin of a publication names only the well as relays. If most seem unwell it names all, since then it is likelier to hear badly itself, and with two relays left it would send 50 copies.
- A holder asks the unwell last, and chooses again after each failure, so a lost zone costs it one wait.
- While a holder waits for a large reply, it pings that peer, and gives up after 3 s of silence. That also covers a link that is broken for this holder alone, and a paused donor of an extent.

| Not chosen | Why |
|---|---|
| A shorter deadline for a slice | One of 32 MB from a cold disk may rightly take long, and a holder that always gave up would never fold |
| Asking a second server after a delay | It doubles the cutting just when all are busy |
| Letting each receiver skip the relays that it doubts | The second relay would get all their requests. The origin deals evenly |

## What is left

For the 4 s until a silence is known, a publication still pays the 750 ms: one slot of 6 s, or twenty of 200 ms if their blocks are large enough to be sliced. None of this was measured on separate machines.
