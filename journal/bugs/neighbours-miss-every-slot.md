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
