# Telling a slow machine from a busy one

## The problem

The slowest server sets the slot's time. One that was stopped for 190 ms of every 200 took a slot on three copies from 1.8 s to 12.7, and kept its clients and its leadership. Only stolen time was noticed,
and on separate machines [a server was slow with none stolen](slot-on-separate-machines.md#the-tail-on-quiet-hosts).

## What to measure

| Option | Verdict |
|---|---|
| Requests' own times | On paper. They rise with the load, and a server that has lost its clients has no figure by which to win them back |
| The kernel's counters of steal, pressure and throttling | On paper. One rule for each cause, and none sees a stopped process |
| The leader times every server | On paper. Nobody would time the leader, and a distant server would look slow |
| **Each server prices one request on its own machine, and compares that with the median** | Kept |

One figure in one unit needs one threshold, and that has a meaning: 2 ms a request is 0.6 s a chain. The server's own load is kept out in two ways. A wait for a core counts only by the share of
the cores that the server did not use meanwhile. Of hashing, network and disk, the least of four readings counts, since a slot leaves gaps. So a server whose own load fills its network or disk without a gap does look slow.
Only the *rise* of a round trip counts, or a follower on another continent would lose the clients that it was put there for.

**Wrong guess: that a nap would show other processes on the cores.** Beside eight busy loops on its only core, a server's naps were late by just 1.5 ms, since the kernel prefers a thread that has slept.
It was found after four slots. The probe now also hashes for 8 ms each second, which spans several time slices.

**Wrong guess: that the median of five is steady.** With a load of 270 on 32 cores, probes took 6 to 14 ms at the median and up to 99. Six of 34 sound servers called themselves slow within about a minute.
The median now falls by at most a tenth a second. Afterwards, in shorter runs at loads of 50 to 140, one of 48 did. The two are not the same conditions, so that is no measure of the change.

## Leaving in time

`crowded` moves a client's *next* fork. With 4 s to notice, that makes three slow slots.

| Option | Verdict |
|---|---|
| The server refuses forks | It cannot know whether the client has a better server within reach, or has named it on purpose |
| Clients fetch the list of servers every slot | 430 more calls a slot, each with the genesis |
| **A header on every response, and the client opens the fork again** | Kept. It reaches readers too, and costs nothing while no server is slow |

Clients only rank, so no verdict can empty the cluster. The old rule kept validators on a slow server unless the rest had a core for every twelve. That is gone: three small servers would never have been relieved.

## Measured

Five voters with whole bases, as processes of a debug build on 32 shared cores at a load of 45. Three builders and twelve validators make 296 writes each, on the 6 s clock. Slots took 0.3 to 0.4 s before the fault.
Cells are the slots from the fault on, in seconds. These are one run each, with the probe that had no long hashing.

| Fault | Before | After |
|---|---|---|
| The leader stops for 190 ms of 200 | 2.3, 2.1, 3.0, 4.9, 3.4, 2.6. It still leads | 2.6, 0.8, 0.8, 1.5, 1.2, 0.8. It has handed over |
| The same for the validators' server | 4.9, 2.3, 3.8, 4.7, 3.5, 2.6 | 3.4, 0.8, 0.4, 0.9, 1.0, 0.6 |
| Eight busy loops on its only core | 1.8, 3.6, 1.8, 4.0, 1.9, 1.6 | 1.7, 3.8, 1.8, 3.8, 0.5, 0.4 |
| Its syncs take 300 ms | 0.7, 0.5, 0.5, 1.2, 1.0, 0.6 | 0.7, 0.4, 0.5, 1.0, 0.9, 0.5. It was found slow, which gained nothing |

With the long hashing, at a load of 50, the server beside the busy loops had a probe of 9.4 ms against the others' 1.5, and the slots took 0.7, 2.8, 0.7, 0.5, 1.5 and 1.3 s.

**A crash or a freeze** needed no change. With small blocks every 0.5 s and a load of 100, the worst slot took 0.2 s with no fault, and this with one:

| Fault | Before | After |
|---|---|---|
| The leader is killed; two runs | 0.5; 0.8 | 0.8; 1.0 |
| The leader freezes; two runs | 0.9; 1.2 | 1.0; 1.1 |
| The validators' server is killed | 0.2 | 0.2 |
| It freezes | 0.4 | 0.5 |

That is within the 1.5 s that a fault may add. A server that freezes during a large upload [still costs up to 2.3 s](client-failover.md).

A slot still waits until the slow server can fork its block, and slices of a published block passed through it until [a later change](around-unwell-servers.md).

## Load reports stay out of the heartbeat

Every server now sends the leader a heartbeat, and the reply could carry all the reports. That would save the versions of the gossip, and a second or two of delay. It was not built:

- The swaps are not between all pairs. Holders take no part, a follower swaps with two servers, and the voters already survey each other five times a second.
- The message would stay. It tells [voters that have gone back in time](../docs/reference/internals.md#the-survey) of later ones, when there may be no true leader, and its round trips to two peers are the network's probe.
- Voters keep their log for a lagging follower while they have heard it within 4 s. A frozen leader holds a heartbeat up for 3 s, and the follower might then have to copy the state.
- A slow leader would delay the very reports by which it is found.

No verdict in the log rests on a report: [the heartbeats say who is silent](silence-of-a-proposals-server.md).
