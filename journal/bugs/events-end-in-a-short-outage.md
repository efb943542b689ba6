# An outage shorter than `retry_ms` ended streams of events

**Found by** an independent model tester, with `events-end-in-a-short-outage`.

**Cause.** The time counted from the start of a poll, which may wait 2 s on a healthy server before the link breaks. A round of dials that began during the outage could also end the call after it.

**Fix.** In both clients, a call for events, changes or the next tip gives up only after a round that began `retry_ms` after that wait could have ended.

**Tests.** `events outlast an outage that begins late in a poll`, in `server::events` and `events.test.ts`.
