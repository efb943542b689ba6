# A bulk writer's rounds held up other forks

**Found by** the [large run](../large-run.md), which missed 20 of 20 slots beside eight bulk writers. The cause was found later, by reading.

**How it showed.** The proposer's 298 rounds took 2.0 s there, against 1.1 s without the neighbours.

**Cause.** The fork servers share their cores fairly, but nothing on the way to a holder did.

1. Small and large rounds had separate queues and one connection. A holder answers a connection on one task and in order, and a bulk writer keeps eight messages of 512 queries on it. So a small round waited for up to eight, and for their replies' bytes, however many cores were idle.
2. That task did not yield between those messages. On a holder with one core, the rounds of every other fork server waited too.
3. Each queue was first come, first served. A client with 32 forks could have 256 rounds ahead of another's one.

**Fix.** Large rounds have a connection of their own. The holder starts them one at a time, each after its other work. In the queues clients take turns, and the commit path puts all its rounds into the next turn.

| Considered, and not built | Why not |
|---|---|
| One turnstile for the whole holder | Whoever has its turn may be on a task that is busy, so a holder with many cores would use one |
| Telling large messages by their bytes | A message of many small rounds is as large as one of them |
| Fewer large messages in flight | A list of keys would take more round trips, and the disk would get fewer reads at once |

**What stays.** A holder knows fork servers and not their clients, and its disk takes reads in the order that they come. So a small round can still wait for the pages of large ones. That was not measured.

**Cost.** One more connection from each fork server to each holder that it asks, and one yield for each large message.

**Tests.** Each counts what goes first, and failed without its part of the fix.

| Test | Ahead, before | Now |
|---|---|---|
| The replica's `peer::links::tests::no_large_round_is_ahead_of_a_small_one_on_its_connection` | 8 | 0 |
| Its `peer::frames::tests::on_one_core_other_work_does_not_wait_for_all_of_a_callers_large_rounds` | 8 | 1 |
| The transfer crate's `spread::batcher::tests::a_round_does_not_wait_for_all_that_another_client_has_queued` | 256 | 2 |

## On one machine

One fork server on three cores, one holder on a fourth and the clients on a fifth, with over 4 million leaves in memory. Release builds of 8fd8ce3d without and with the fix took turns, three times each.
The second did not yet open its new connection ahead of need. **Compilers shared those cores,** so only large differences count.

A Python client that looks up 30 keys at a time, alone and beside two that loop inserts of 40,000 nullifiers, at a load of 43 to 60:

| ms | Before | After |
|---|---|---|
| Alone, p50 | 0.9; 1.7; 1.3 | 1.6; 1.4; 2.3 |
| Beside them, p50 | 5.2; 10.3; 9.7 | 3.4; 2.2; 4.3 |
| Beside them, p99 | 21; 26; 31 | 12; 8; 14 |
| Bulk inserts done | 59; 54; 47 | 50; 73; 41 |

`bench` with one builder, three validators and full blocks, for six slots of 3 s. The neighbours were two bulk writers, abandoned forks, a history reader and racing commits. Reorgs were on, but none fell in a measured slot.
All used 0.9 to 1.1 of the five cores alone, and 2.2 to 2.8 with the neighbours. The load was 48 to 103.

| ms | Before | After |
|---|---|---|
| Slot p50, alone | 1,603; 1,769 | 1,546; 1,330 |
| With the neighbours | 1,923; 2,404 | 1,847; 1,592 |
| The proposer's wait for the holder, alone | 254; 285 | 268; 252 |
| With the neighbours | 417; 676 | 456; 316 |

So one pair shows no gain in that wait. A third pair, on a 2 s clock, says nothing: the load fell from 184 to 71 during it. Its slots took 2,223 and 3,268 ms before, and 2,486 and 1,862 after.

Transfers use large rounds themselves, so they would pay for the yields. Their slots took 1,893, 2,263 and 3,155 ms before, and 1,545, 1,963 and 2,147 after. Every one missed its clock of 1.2 s, at a load of 57 to 151, so that only rules out a large cost.

**The large run was not repeated, and may still miss.** Its servers used 125 of their 411 cores on average, which says nothing of the peaks on single machines. It took 6.4 s without neighbours, and a late slot delays the next.
