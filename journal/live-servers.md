# Which servers a slot waits for

## Problem

A slot ends when its block can be forked on every *live* server. A holder that was restarted on an empty disk took 3 min to copy the window, and the load generator held six slots open for it, although
each had committed in time with no validator late. Either the server or the generator was wrong.

## Options

| Option | Verdict |
|---|---|
| Have the server fork while it copies | It would need [hollow layers](lazy-layers.md) again, for a server that nobody needs meanwhile |
| Have it answer nothing while it copies | The generator would excuse it, but operators could not see its progress |
| Excuse any server that is not ready | A server that falls behind under load is not ready either, and that is just what the measure is there to catch |
| **Excuse a server until it has first caught up since its start** | Kept |

The server was right. It fails its health check, tells its peers that it is not ready, and sends every client on, so to a user it is the same as one that has not started. The generator already excused that one. Status now has `joining`, which once false
stays false until the process ends. A server that loses its state while it runs is still waited for, and the report names each server that was excused, with its number of slots.

A server that has been paused or cut off [is returning](returning.md), and a slot waits for it. [For a time it did not](bugs/bench-excused-a-returning-server.md).
