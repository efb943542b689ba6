# Tests that wait for a condition, and code that ran only on an idle machine

[Four tests](changed-tests-of-0.6.0.md#tests-that-took-luck-for-a-promise) had been steadied by a retry or by checking less. A retry also hides a fault that shows in some runs only.

| Test | What it depended on | Now |
|---|---|---|
| `bench_runs::transfers_take_a_few_round_trips_…` | That a key list reaches every server within 100 ms | The generator's `awaits_key_lists`, which only this test sets, holds the proposal back until each server has the list. The first bounds must then hold in the one run. A list that is not passed on makes it hang. It calls the generator as a library, where it ran the command |
| The two of `gather` that see what is cached | That the kernel refuses no direct read | `Gather::has_fallen_back` says when it did. Every other read must leave the page cache alone, at the first try. A run in which the read is refused does not check that, and `aio`'s test still fails if all are |
| `republishing::a_fork_can_be_published_faster_than_it_is_run` | That announcements arrive in order | It waits until all 40 have been heard. Then it commits steps that were published twice, and the origin must abridge at once, as at first |

**A wrong first try.** The test of republishing counted the announcements that were answered, and waited for ever in 2 of 20 runs. It now counts the refused ones too. That a server refuses one which it has let go before it could prepare for it was only read.

**Not chosen.** To have a commit name the newer of two publications with the same steps. The older is the one that has surely arrived when a commit follows at once. And to scale a validator's 100 ms with `liveness_ms`, which would change how real validators wait for the sake of a test.

## Idle cores

A server hashes ahead, scouts and splits a request only while the machine has idle cores, or while the fork is alone on it. So a busy CI machine ran little of that code, and an idle one little of the other. `FORKWOOD_IDLE_CORES` now fixes the number that a request is told, and `.ci/idle-cores` runs the tests that check answers with 0 and with 4. Background work still follows the real load, since that changes only when it runs. The first runs with both numbers found nothing.
