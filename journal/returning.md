# A server that returns

## Problem

A zone that came back after 20 s added up to 2.1 s to a slot on loopback. With each server's replies held to 200 Mbit/s it added 8 s, and four slots after it were missed. There were four causes.

| Cause | How we knew |
|---|---|
| A woken server called itself ready at its first heartbeat, with all its blocks still to come | The generator waited 9.5 s for it, as it must for a server that takes forks |
| A restarted one did so after one pass, and lacked what had been committed during that | It was "late to fork" the next blocks |
| All who returned took whole layers from the same two idle peers, as fast as the links went | From reading. It was not timed alone |
| Followers went back to a woken relay, and got no new entry until it had caught up | With the first three fixed, the next commit took 1,010 and 1,012 ms in two returns of two. That is when a server asks its peers for a verdict that it has yet to apply |

## Who has been away

**[The excuse below was withdrawn](bugs/bench-excused-a-returning-server.md).** Such a server now says `returning`, and a slot waits for it. This entry's figures for the slots after a return were taken with the excuse, so they do not compare with the old program's.

[The generator's rule](live-servers.md) is unchanged: it excuses a server that is joining, and its report names it in each slot. What changed is when a server is joining. That must not let a slow one hide.

| A server is out of service | Verdict |
|---|---|
| Whenever it lags by some time or entries | No. That is what the measure is there to catch |
| After its own timers were late | Misses a partition |
| After its peers did not answer | Misses a zone that is cut off together with its relays |
| **After 3 s without a confirmation of the tip, if it then lacks over two entries for over 150 ms** | Kept. A confirmation needs a leader and a majority, and nothing of this server's store |

It then refuses at once whatever needs a block that it lacks, sends on every client that has another server, is no relay, and is asked last for spare copies. A client with no other server still forks the blocks that it has.
It repeats its passes until one takes under 150 ms. After two in a row that were no shorter it enters service anyway, and is then an ordinary laggard. Otherwise a server that is as slow as the chain would be excused for ever.

A healthy server overhears the confirmations of its check for readiness, so the rule sends no message. It fires falsely only if none succeeds for 3 s while three entries commit. It then costs that server's clients one move.

## Where the layers come from

| Option | Verdict |
|---|---|
| Each layer whole, from another donor | Not built. One layer of 31 MB still fills that donor's link, and a chain of 296 round trips waits in its queue |
| A fixed rate | Not built. It is too slow for a fast chain, and too fast for a narrow link |
| The asker backs off when its round trips grow | Not built. It sees a link's queue, and not the donor's cores |
| **Pieces of 256 KiB from four random donors, one under way with each. A donor that serves forks, or has a block spreading, holds its piece back** | Kept. Idle donors send nearly all. A layer's body is the same on every server, and the log has its digest |

A donor waits at most for the piece's share of a quarter of the chain's period, which it measures itself. So layers come at least four times as fast as blocks, as far as the links allow, and an absence of 20 s takes under 7 s. A distant server's pieces grow with its round trip.
A server in service that lags gathers in the same way, and nobody holds its pieces back. The copy of a spread state, which is little more than its window, does as one that returns.

**Layers or entries.** On a whole state a server [already hashes the steps](../crates/replica/src/upkeep/pulls.rs) when a layer is late, and that now also covers busy donors. On a spread state it does so only if no peer has the layer. Hashing there reads every old leaf from the holders, which are on each request's path, while a layer can come from a server that is idle.
So a spread server behind a link that carries entries and leaves, but not layers, still never catches up. That was not built or measured.

### The ways from the donors

One size of piece for all donors, and one layer at a time, [starved a distant zone](bugs/distant-zone-never-catches-up.md). Only the kept options were built.

| Question | Kept | What lost, and why |
|---|---|---|
| The size of a piece | What fills the way from that donor at 64 MB/s | **By the farthest peer.** Near donors would get pieces of 8 MiB, and their clients would wait behind them |
| A donor's distance | The least of its last 16 round trips. A follower pings those that it has lately asked | **The least ever** misses a route that has become longer. **The time that pieces take** includes how long the donor held them back |
| Several layers | The next begins once all of this one is asked for, and they share each donor's bytes under way | **No order at all.** On a narrow link sixteen layers would all end last |

A queue that lasts for 16 s counts as distance, and makes pieces larger. A follower's first pieces from a new donor are small, for up to a second. The copy of a whole window still goes by its one donor's distance, a layer at a time.

A voter that commits need does not give way. It learns that another has died from its load reports, so up to 4 s late.

## Figures

[The script](results/returns/returns.py) runs five voters, four followers and six holders on a spread state. Two voters, a follower and two holders are away for 20 s. Each server's replies have 200 Mbit/s.
**All shared four cores of a machine that others loaded,** so a returning server's own work slows the slot here, and slots differ by half a second for no cause. Each row is one run, and the loads differ. No answer was wrong.

| Program | Transactions; validators; period | Away by | Usual slot, s | The worst after the return | Serving after, s |
|---|---|---|---|---|---|
| Before | 4,000; 12; 3 s | Freezing | 4.7, and late | 12.9 | 9.7 |
| Before | The same | Killing | 4.7, and late | 6.4 | 13.4 |
| All but the rule for relays | 3,000; 8; 4 s | Freezing | 2.4 | 3.7 | 4.8 |
| The same | The same | Killing | 2.6 | 3.9 | 5.4 |
| After | 3,000; 6; 3 s | Freezing | 2.1 | 2.8 | 5.8 |
| After | The same | Killing | 2.4 | 2.5 | 3.8 |
| After, on a far busier machine | The same | Freezing | 3.2 to 7.1; 15 of 15 missed | 7.5 | 5.4 |

The server is back well within its absence. **The target of 0.5 s added was met in one of the two usable runs,** at 0.1 and 0.7 s. An alternated comparison on equal loads was begun and given up, since the machine was too busy for either program to keep its period.
Only the rule for relays has a figure of its own: the commit after a return took 1,010 and 1,012 ms without it, and at most 117 with it.

### On a quiet machine

cd8b2a00 (0.5.0) and 2a93fe23 ran `returns.py PROGRAM freeze` in turn, three times each, built without LTO. The machine had 32 cores without IFMA, so each server had its own. That is 4,000 transactions, 24 validators, a period of 3 s and links of 400 Mbit/s. No answer was wrong, and no fork was lost.

| Each run | Usual slot, s | Added by the return, s | All serving after, s | Missed of 15 |
|---|---|---|---|---|
| Old | 3.15; 2.97; 2.78 | 2.23; 1.28; 1.99 | 3.7; 2.6; 3.1 | 13; 7; 4 |
| New | 2.78; 2.66; 2.46 | **0.64**; 0.27; 0.20 | 4.2; 5.4; 4.9 | 3; 7; 1 |

**The target of 0.5 s was met in two runs of three,** and the zone served well within its absence in all. A usual slot nearly fills its period here, so what a late one passes on counts as added. The host held back 1.4% of the CPU in the first old run, and under 0.7% in the others.

- The old commit's figure leaves out its worst slot, of 8.2, 7.1 and 7.4 s, which began before the return and ended about when the zone served. The new one took 2.7, 3.6 and 2.4 s there.
- **The absence can cost more than the return.** In the second new run all seven slots of the absence took 3.6 to 4.8 s. In the other two only one or two were over 3 s. That was not traced.
- A zone that was killed was not run, for lack of time.

## A holder that was not ready after 30 s

That had been seen once in 56 restarts under load. We emptied a holder, and killed it up to three times while it fetched, at times with the leader or another holder.

| Settings | Restarts | Ready after, median and worst |
|---|---|---|
| The defaults | 26 | 1.6 and 7.1 s |
| Given up after 5 s, and passed by the floor after 3; extents of half the size; a busier machine | 14 | 12.5 and 49 s |

The slow ones whose logs we read had been passed by the floor, and fetched all their extents again, one at a time. The slowest had 86, and proved one every 0.45 s without a pause. So we found slowness and no stall, and changed nothing. That the first sighting was the same is a guess.
