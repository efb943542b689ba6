# A signal did not end a stream during an outage

**Found by** an independent model tester.

**How it showed.** With the server down, TypeScript's `events` and `watchTip` ended 21 s after their signal, and threw `unavailable`.

**Cause.** They looked at the signal only between their waits.

**Fix.** `untilAborted` races each step of either stream with the signal.

**Test.** "a signal ends a stream that waits for a server" in `outages.test.ts`.

**Cost.** The call that was under way still runs out its tries in the background, unless the client is closed.
